# 3059: After an editor got a new laptop, a phone never showed that editor's replies.

**Found by** the outside test of the clients and connectors. An editor replied, and was then enrolled on a new laptop. The phone called the reply `withheld`, with no text, for good. The desk said `saved`.

**Cause.** `mobile` left out `Entry.Doubted`, which the terminal gives at `/show`.

**Fix.** A message has the field `Doubted`. Its state is still `withheld` and its text empty, so an older app shows no doubted reply as a verified one.

**Test.** `TestAFormerEditorsReplyCanBeRead` in `lanternpost/mobile`.

**Cost.** An app must be changed to offer the text.
