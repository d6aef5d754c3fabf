# 272: another document made up for one that had failed

**How it showed.** A document of 1.98 MB was cut off. The source sent another, of 2.02 MB. The line turned green, and the program exited with 0.

**Cause.** They were compared by name, and by their sizes in words. A sealed document's proposed name is the same each time.

**Fix.** They are compared by their exact sizes, and by their contents wherever both are known.

**Test.** `TestOnlyTheSameDocumentMakesUpForOneThatFailed`.

**Cost.** None.

**What is left.** A return does not say what a sealed document held, so after one, another of the same name and the same size to the byte would still do.

**Found by** a tester of the clients, on the real programs.
