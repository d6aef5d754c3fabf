# 961: a revocation waited for the bucket

**How it showed.** After a theft the manual stops every desk. With the bucket down, or its mark deleted by the thief, `install.sh` then started none, and the stolen keys stood.

**The cause.** `setup.sh` took any failure of `lanternpost-desk check` for a mistake in the new files.

**The fix.** It shows the failure and goes on, if the key file has more revocations than the machine's, or if the desk's settings are those that it already has. The files must still pass `check --offline`, which calls no service.

**The test** is `TestTheGuide`, whose thief now deletes the mark.

**The cost.** A clean machine has seen no revocation. So once there has been one, a wrong bucket on a new desk is only named by `install.sh`. The desk itself still refuses it.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs, with a wrong bucket. `install.sh` refused it without a revocation. With one it named it and went on; the desks put nothing there, failed `/healthz`, and served the document once it was corrected.
