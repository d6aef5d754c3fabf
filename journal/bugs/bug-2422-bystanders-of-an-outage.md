# 2422: when a dead layer came back, the authorities evicted sound gateways

**Found by** a small `three-sites`, with [2421](../a-burst-on-a-thinned-stock.md#a-whole-layer-and-then-the-gateways-2421). Seven gateways of twelve left the view for some nine seconds.

**Cause.** A node whose outage ends excuses the probes that were lost at it. It looked for those in its own list of losses, which a restart empties and which keeps only the last 256. The rest stayed in the gateways' lists, and counted against them as soon as that node had passed a probe.

**Fix.** It looks through every node's list.

**Test.** `TestTheEndOfAnOutageEvictsNoBystander`. It passes on twelve seeds.

**Cost.** One pass over the lost probes for each node that resumes.
