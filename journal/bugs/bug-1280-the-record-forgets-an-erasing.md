# 1280: the record expects a message on a device that a voiding has erased

**Found by** record 10007 `restore` on 34c37f7a, and 10113 for files, in [the refused work](../refused-work.md).

**How it showed.** The judge missed an earlier message on the device's screen.

**The cause.** `screen` counts all that the device ever sent.

**Mended** as [1652](bug-1652-the-record-and-an-erased-device.md). Before that, the refused work passed over what was sent before a confirmed voiding. It was not taken: the failed record is gone, so nothing here could show that the change is right.

**The test.** That seed, by timing.
