# 1054: a codename that was voided after a deletion works again after a restore

**Found by** the outside test of the clients, and the outside check of the record. The source was told "Your codename is void", and after a restore it brought the whole history back.

**Cause.** The device took the newsroom's *unknown* for a confirmation. No desk had heard of the voiding, so nothing was in the archive for a restore to heed.

**Fix.** Only a positive answer confirms. A device that is denied returns once more, with a hello that asks for the voiding. The desk records a decision, as it does for any other voiding, and only then answers that the codename is void.

**Test.** `TestAVoidingThatFollowsADeletionOutlastsARestore`.

**Cost.** A new value in the hello, one more session for such a voiding, and a wait while the archive is down. A desk of 34c37f7a fails that session, so the voiding stays unconfirmed until the desk is upgraded.
A source's program of 34c37f7a still takes *unknown* for a confirmation. Voidings that it made so left no trace, and cannot be repaired.

**What was tried.** On paper: beginning a new conversation and voiding that. It needs no change of protocol, but puts an empty conversation in the inbox of editors who have just deleted that source's.
The request was first a field of the visit's record, which would have needed a new level of the spool. It is now a record of its own. A desk that does not know it answers a plain *unknown*, which confirms nothing.

**What is left.** A newsroom with no archive has nowhere to record any voiding (318).
