# 2943: A tab that closed before the codename was noted dropped the first message without a word

**Found by** [a newcomer's walk](../a-newcomers-walk.md). If the message had arrived, editors answered a source who could never read a reply.

**Cause.** The message was in a folder whose key was only in the tab's memory.

**Fix.** [The codename comes first again](../codename-first.md).

**Test.** `TestNothingIsKeptOrSentBeforeTheCodenameIsTypedBack`, and in `first.test.js` "outlasts its tab".

**Cost.** See that entry.
