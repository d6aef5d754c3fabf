# 1281: the record does not expect a left device to take its conversation back

**Found by** record 10012 `lone-restore`, in [the refused work](../refused-work.md).

**How it showed.** It blamed the line for the end of a later device's session.

**The cause.** A device that was left while opening went on, and got the conversation. `mayEnd` knows only of later devices.

**Not mended.** The refused work allowed the end if the left device's screens show that. It was not taken: the failed record is gone, so nothing here could show that the change is right.

**The test.** That seed, by timing.
