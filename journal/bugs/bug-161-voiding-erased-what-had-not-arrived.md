# 161: voiding erased messages that had not arrived, with no warning

**How it showed.** With a message marked "Not delivered", the question before voiding spoke only of documents on their way, and said that the newsroom keeps what was sent.

**Cause.** It did not look at the conversation.

**Fix.** The page and the terminal say, before they ask, that not everything has arrived. [273](bug-273-erased-with-a-tip-unsent.md) had mended the exit code.

**Test.** `TestVoidingWarnsOfWhatHasNotArrived`, for each.

**Cost.** None.

**Found by** a tester of the clients, by reading.
