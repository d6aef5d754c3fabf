# 675: a reconnection dropped a second sending of a document

**How it showed.** A source sent an unsealed document again, as it would if the editors' copy had been damaged. The session ended first. After a reconnection the second sending was gone, and nothing said so.

**Cause.** Any verified document of that name and hash was taken for this one, with only its receipt lost.

**Fix.** Only one of the same number, or a later one, is.

**Test.** `TestASecondSendingIsHandedOverThoughTheFirstArrived`, which fails without the fix.

**Cost.** None.

**Found by** a tester of clients and connectors, by reading.

**Attacked** on the real programs, with a reconnection that was killed halfway. A document then went twice: [725](bug-725-a-document-sent-twice-after-a-given-up-reconnection.md).
