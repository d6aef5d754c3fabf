# 983: a short reply stopped trying as soon as the loops were lost

It came with the fix for [405](bug-405-large-stock-and-dry-intake.md), and [981](bug-981-loops-that-never-come-back.md) left it.

**How it showed.** The last layer stopped reaching a node, just as the relays passed nothing for about 30 s. In the simulation a short reply then took 36 s at the median, and 173 s for one in 100. With no loops it was 7 s and 14 s.
On the real programs, with 12 KB and an outage of 22 s, one reply of 16 took 64 s. The slowest took 10 s with the release before, and 5 s with the fix. That is one run of each.

**Cause.** A session kept half its stock while loops were lost. Its first rounds have all but spent the other half by then, so it made no more, and only a probe could free it.

**Fix.** It keeps a quarter, so it goes on for about 40 s. That reply now takes 7 s and 15 s. 981's own case takes 7 s and 14 s, as with no loops.

**Test.** `TestAShortReplyFollowsAShortOutageThoughNoLoopComesBack` failed without it. Run on more than its 40 seeds, it first fails on seed 63, whose stock is not full at the start: that is [984](bug-984-where-the-loops-are-worse-than-none.md).

**Cost.** None after a plain outage of the relays: 405's test passes on 2,000 seeds, in 12.3 s at most. If the gateways are back 10 s after the relays, one short reply in 100 takes 17 to 26 s, where it took 6. With no loops that is 14 to 203 s.

**Found by** a tester of the fix for 981, in the simulation and then on the real programs.

**Attacked** briefly, by reading the change alone. Nothing was found.
