# 900: with two relays a layer, a source's replies took only two paths

**How it showed.** On the manual's own network, with every node up and two links between relays cut, 3 and then 4 of 8 sources had no reply in 90 s. Two dead relays did the same while the authorities had no majority. With four relays a layer, no gap passed 4 s.

**Cause.** A block avoids the relays of the last few, up to half of the layer. With two, that leaves no choice, so a source's first block fixed every later one's path. By reading, a service could also tell a block's last relay from its first, once it had learned that for one.

**Fix.** In a layer of two, each pair of blocks is drawn afresh. Its second still avoids its first. Wider layers always had a choice, and are as they were.

**Test.** `TestWithTwoRelaysInEachLayerBlocksTakeEveryPath`, which found two paths without it.

**Cost.** In such a layer, two copies of a reply that go on the halves of different pairs share a relay half of the time. So while a dead relay is still listed, a quarter of those wait for a repair.

**Attacked** by reading only. Nothing came of it.

**Found by** a tester of the core, on the real programs.

**Attacked** again, on the real programs, with the first case of the two cut links. All eight sources had their replies, with no gap over 3 s.
