# 214: one refused connection made `install.sh` skip a restart

**How it showed.** The script took a running desk for stopped, "started" it, and forgot that it needed a restart.

**The cause.** It took ssh's 255 for a no.

**The fix.** Each question fails the script if it gets no answer.

**The test** is `TestInstallGoesNoFurtherThanAFault`.

**The cost.** A desk that cannot be reached now stops the script before it has changed any machine. Name the others to go on without it.

**Found by** the outside review of 2100203, where it looked at the operator's tools.
