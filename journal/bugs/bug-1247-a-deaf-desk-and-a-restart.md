# 1247: with one desk behind a firewall, another that restarted was never let back in

**How it showed.** Nobody could call one desk. Another was restarted, and was kept out, or the cell stopped.

**Cause.** The deaf desk's own messages still came, and each ended the testimony against it. Nor could the leader pass the lead to it, which an admission needed.

**Fix.** A witness shuns the absent too, and only a node's presence ends a pledge against it: calls pass both ways, and its disk works. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestANodeRestartsWhileNobodyCanCallAnother`.

**Cost.** After a minute the others shun such a node, as they do one that is cut off. If one of them then dies, the cell waits for it.

**Found by** an outside test.
