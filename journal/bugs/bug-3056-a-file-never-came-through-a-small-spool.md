# 3056: an editor's file never started to come if the spool was small, or nearly full

**Found by** the outside test of the clients.

**How it showed.** With `spool_mib = 40` a file of 99 bytes was "Being fetched" for as long as anyone looked, and health was green.

**The cause.** A download was fed only when its stream had room for a whole load, about 1 MiB.

**The fix.** It is also fed once half of its room is free, with as much as fits.

**The test.** `TestAFileComesThroughASmallSpool`.

**The cost.** In such a spool a part may be read from the archive several times.
