# 771: the terminal joined the words of a paste

**How it showed.** A word processor's break of a line is a vertical tab, and a PDF's break of a page a form feed. Pasted, `paid 10`, a break and `500 later` arrived as `paid 10500 later`, and was shown as saved. A stray escape took all up to the next letter with it.

**Cause.** `x/term` takes those for keys, or drops them. The fix of [121](bug-121-a-paste-cut-short.md) saved only tabs.

**Fix.** Every control character that is not one of the editing keys shows as its sign, and goes as itself. The console is given an escape only as part of a whole sequence.
A sibling: the desk dropped a carriage return that ended a line alone, in its pages, its API and exports. It now shows a new line.

**Test.** `TestWhatIsPastedIsReadWholeOrCalledCut`, whose cases *breaks* and *stray escapes* fail without the fix, and `TestLinesThatEndInACarriageReturnStayApart`.

**Cost.** Ctrl-K and Ctrl-L no longer edit the line, and a key that is pressed with Alt leaves a sign to rub out. The other editing keys, and sequences that set colours, are still taken for keys in a paste.

**Attacked** by reading, and the first case was run again on the real programs. A sign that is itself pasted, such as `␋`, goes as the control character.

**Found by** a tester of clients and connectors, on the real programs.
