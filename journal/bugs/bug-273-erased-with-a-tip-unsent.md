# 273: `chat` exited with 0 after erasing a tip that had not left

**How it showed.** A pipe gave it a tip, and then `/erase`. The newsroom had nothing, and nothing said so.

**Cause.** Locking kept the answer to whether all had arrived, and erasing forgot it.

**Fix.** Erasing locks first. It is still done at once, and the program then says that something was erased unsent, and exits with 1.

**Test.** `TestErasingSomethingUnsentIsAnError`.

**Cost.** None. Voiding still cancels documents that are under way, as it says before it asks, and that is no failure.

**Found by** a tester of the clients, on the real programs.
