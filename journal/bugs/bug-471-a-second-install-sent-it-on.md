# 471: run again, `install.sh` gave the next desk what had stopped the first

**Found by** a tester of the fix for [470](bug-470-install-sent-on-what-had-stopped-a-node.md), on the real programs.

**How it showed.** A release stopped the first desk, and `install.sh` failed there. Run again, it put that release on the second desk's disk, and suggested stopping it.

**The cause.** It looked only at a desk that it had restarted in the same run.

**The fix.** Before it sends a running desk anything, it has the desk before that say that the cluster is whole, whatever it did there.

**The test** is `TestInstallSendsNoSecondNodeWhatHasStoppedTheFirst`, which now runs it twice.

**The cost.** One more question to the cluster for each desk that needs no restart. A desk that runs and does not serve gets no files until it is stopped, which the script now suggests.
