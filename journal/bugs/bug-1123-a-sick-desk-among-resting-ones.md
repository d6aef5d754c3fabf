# 1123: a sick desk kept its shards while the sound ones rested

**Found by** the outside test of the core.

**How it showed.** Two desks had been short of disk, and were mended. The third then fell short, and kept every shard for as long as they rested.

**Cause.** A node told the others one set of troubles, with those that it only rested from. So nobody seemed better off.

**Fix.** It also names those that it has been clear of for a quarter of its rest. Nodes are ranked without those, and between equals with them. An earlier node names none, and is judged as before.

**Test.** `TestASickNodeWithdrawsThoughTheOthersRestFromTheSameTrouble`.

**Cost.** Desks that fall sick in turn can move the shards sooner than before.

**Not taken.** Counting only present troubles. On a starved host those come and go every few seconds, and the shards would follow.
