# 204: the source's program exited 0 with things that never arrived

**How it showed.** It did so with a document that was not taken, after "May not have arrived", and once the folder could not be written. The page's program always did.

**The cause.** Only what was still waiting counted, and a history that could not be read counted as empty.

**The fix.** `CheckSent` gives nil only if all has arrived, reads the folder if the session cannot, and keeps its answer once the conversation is locked. Both programs end with it.
A choice that was not confirmed is an error too, and so is a pipe that is stopped before its end. What the newsroom has lost stops counting once it is typed or chosen again.

**The tests.** `TestNothingIsCalledSentThatHasNotArrived`, `TestStoppingWithSomethingUnsentIsAnError` and `TestAPipeIsToldWhatBecameOfAllThatItAskedFor`. The three first cases now pass.

**The cost.** One document that was not taken makes every later run exit 1, until it is sent again.

**Found by** the outside review of 2100203, where it looked at the source's side.
