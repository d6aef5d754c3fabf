# 470: `install.sh` gave the next desk what had just stopped the first

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In the test below. A release or a setting stops the first desk. `install.sh` did not restart the second, but had already put the same files on its disk, and suggested stopping it. Its next start would cost the cluster its majority.

**The cause.** It sent a machine its files first, and only then looked at the one before.

**The fix.** It looks first, and names the desk that it has restarted.

**The test** is `TestInstallSendsNoSecondNodeWhatHasStoppedTheFirst`.

**The cost.** One more question to each machine, and one more to the cluster after each desk's restart.
