# 350: a peer that acknowledged nothing made each of its packets dear

**How it showed.** An input of `FuzzHostilePeer` took 8 to 10 s. That input was not kept, but 400 steps of writes that are never acknowledged took 9 s.
Only 1.3 ms of it went on the peer's packets. The rest was the test, which sent everything again at each step, where a real intake needs a block for each packet.

**Cause.** But each reply does look through all of a session's unacknowledged pieces, and each stream could have 256. The 16 replies that one supply pays for took 1 ms with one such stream, which is what a desk has for its chat,
and 90 ms with 64, which a stranger could get from a service that echoes.

**Fix.** Once a session has 512 pieces, a stream may have only two. Later writes wait, and share a piece. The fuzz target stops the clock of its retries after 10,000 packets.

**Test.** `TestAPeerCannotMakeEachPacketDear`.

**Cost.** With that many pieces under way, a small write may wait for a round trip.

**Found by** the fuzzer.
