# 223: the status said "serving" while the mix network had no path

**How it showed.** With the only relay of a layer down, every `/healthz` was 503, and `wick cluster status` exited 0.

**Cause.** A node's report knew only of trouble that is the node's own.

**Fix.** It also names a tier that its view has empty. That moves no shard, and `wick cluster whole` excuses it.

**Test.** `TestStatusFailsWhileTheMixNetworkHasNoPath` failed without that.

**Cost.** `install.sh` fails at its end, with all installed, while only a guest could fill a tier and has not started.

**Found by** the author of the fix for 221, by reading, and then shown on the real programs.
