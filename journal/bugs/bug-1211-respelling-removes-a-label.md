# Bug 1211: changing a label's case removes it

**Found by** the second outside test of the clients.

**How it showed.** `{"unlabel":"fifa","label":"FIFA"}` left no label.

**The cause.** The new label took the spelling of the one that was being removed.

**The fix.** It takes only that of a label which stays. A repeat of the request changes nothing.

**The test.** `TestOneChangeCanRespellALabel`.

**The cost.** None.
