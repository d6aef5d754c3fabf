# K88: a restarted cell dropped every block if a relay had not answered in 3 s

**Found by** [the design's own limits](../watermarks.md#limits), and by `TestBlocksOutliveARestartOfTheWholeCell` under load.

**How it showed.** Every relay was sound, and the cell dropped its blocks.

**Cause.** The 3 s ran on the clock, and covered the node's own handshakes and its read of the spool.

**Fix,** in part. The 3 s begin again at each answer, and are counted in looks, so time in which the node did not run is not counted. The whole, with the spool's read, may take 15 s.

**Test.** `TestOnlyARelaysOwnSilenceEndsTheWaitForWatermarks`.

**Cost.** A starved node can take 12 s longer to start.

**Open.** A relay that lies, or is listed and stays silent, still costs every block. To drop only those that begin there, a row would have to say which start it is from.
Or each shelf could list the relays that it doubts, and no heir take a block that begins at one. That list must reach every node that fetches a row, and outlast restarts, or a block is spent twice. It needs `model/watermark.pml` first, and was not built.
The sources are told of the drop, so promise 5 holds.
