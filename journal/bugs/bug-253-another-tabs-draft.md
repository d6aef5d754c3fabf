# 253: another tab's draft was sent in place of a document's message

**How it showed.** A message waited for its document to be checked. Any button in another tab replaced it with what was typed there, which was then sent with no Send.

**Cause.** The one draft served for both.

**Fix.** The message is kept with its documents. If it is not sent, it goes back into the draft, before whatever is there.

**Test.** `TestAnotherTabDoesNotChangeTheMessageThatGoesWithADocument`.

**Cost.** None.

**Found by** a tester of the clients, by reading.
