# 1079: `?fingerprint=` does not guard `PATCH` or `DELETE`

**Found by** the outside test of sealing.

**How it showed.** With another source's fingerprint, the editors' program changed a conversation, deleted its document and then deleted it.

**The cause.** Only the calls that open or seal something checked it. The others went straight to a desk, which knows no fingerprints.

**The fix.** `Change`, `Delete`, `DeleteDocument` and `Answering` begin with `Program.checkSource`.

**The test.** `TestAnotherSourcesFingerprintStopsEveryAct`.

**The cost.** One more call to a desk, for an act that names a fingerprint.
