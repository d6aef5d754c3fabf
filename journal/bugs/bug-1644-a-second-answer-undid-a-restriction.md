# 1644: a second answer from the safe undid a later restriction at the desks

**Found by** the third outside check of the record.

**How it showed.** An editor who had been shut out had the conversation again, and downloaded a later document.

**Cause.** A desk cannot open an audience entry, and restricts as it is told. The program filed the safe's under no condition, though its serial was too low to hold.

**Fix.** The program files it only if it holds in the history that the program has. The request and the answer also carry the history's length, so the desk refuses it if another audience has come since. The rest of the answer is taken, and a 409 names the conversation.

**Test.** `TestAnAnswerFromTheSafeUndoesNoLaterRestriction`.

**Cost.** A change of readers between the request and the answer takes another trip to the safe.

**What lost.** Holding the answer to the conversation's version: a label or an assignment would then spoil it.
