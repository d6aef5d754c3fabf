# 3030: "The newsroom has your message" was shown when nothing had been sent

**Found by** the outside test of the source's pages. An editor wrote first. The source then sent a message with a document, which both waited for the codename, under a green line.

**Cause.** The codename's screen took any entry for the source's message.

**Fix.** [The codename comes first again](../codename-first.md). That screen has no receipt now, and each message has its own state.

**Test.** `TestNothingIsKeptOrSentBeforeTheCodenameIsTypedBack`, and in `first.test.js` "a first message is not called saved".

**Cost.** See that entry.
