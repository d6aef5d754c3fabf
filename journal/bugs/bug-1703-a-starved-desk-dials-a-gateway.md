# 1703: a starved desk connected to a gateway

**Found by** the lab's judge, in the scenario `starve` on four processors.

**How it showed.** It called the sixth promise broken, once.

**Cause.** Probably the desk had lost the authorities, and followed the directory through a gateway. Either that or the judge is wrong.

**Open.** No fix has been tried, and it has no marked test.
