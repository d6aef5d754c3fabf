# 3442: The recipe for two clusters restored the mistake

**Found by** the outside test of the commands and archives. **It showed** so: given the earlier cluster's salvaged disk, `restore` took the log of the mistaken one, which lacked a confirmed tip.

**Cause.** A fork was seen only by time, and a restored cluster's log is always later.

**Fix.** A salvaged disk that lacks the log's end gives way only to its own cluster's log. Otherwise the operator chooses. The recipe names `--go-back`.

**Test.** `TestASalvagedDiskDoesNotGiveWayToAnotherClustersLog`.

**Cost.** Two more rebuilds in a scratch folder, for such a disk alone. A *backup* of an earlier cluster still gives way to the log, and the restore says so: that is the usual case after any restore.
