# 1980 and 1981: first aid was dropped when a shard changed its owner

**Found by** runs of a flapping site, in which replies waited for minutes on a healed network.

**Cause.** A quiet source's first aid waits in its owner's memory for up to 45 s. A source sends it again when a desk leaves the view. But a desk that returns is handed its shards back, and no view shows that.

**Fix (1980).** A shard gets half a second's notice, in which its sessions save such blocks. [The options and their figures](../recovery.md#1-aid-was-dropped-when-a-shard-was-handed-back-1980).

**[1981](bug-1981-aid-lost-with-no-notice.md), by reading.** A desk that withdraws, or is taken for dead by the others while the authorities still list it, gives no notice, and may be unable to save.

**Tests.** `TestFirstAidOutlastsAHandover` and `TestRepliesFlowAgainSoonAfterCorrelatedLoss`.
