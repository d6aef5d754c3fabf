# 3044: after two surges, starved desks delivered next to nothing for 40 s with no new load

**Found by** the full-size run of `ladder-fault`, on hosts that stole up to half of each desk. Two desks had 23,000 goroutines each.

**Cause.** Nothing bounded the work that waits. Every reply was taken, and kept a stack until its commit. Slow commits parked more passes. The limit on memory left stacks out, so they came out of the room for garbage, and the collector took 43% of a desk. Requests then ran out of time after their work was done, and came again.

**Fix.** See [bounded work](../bounded-work.md).

- Replies pass a limiter for each owner, whose places follow the delay. What its queue cannot hold is refused before any call.
- Passes have so many places. While those are taken, packets wait and then share a pass. That bounds the tenure's queue too.
- The limit on memory counts stacks.

**Tests.** `TestWhateverTheOverloadACellRecoversOnceThatEnds` fails with the limiter's places taken out: work of 16 s takes 33. Also `TestWhateverTheOverloadItRecoversOnceThatEnds` and `TestWorkThatSleepsKeepsItsPlace`.

**Cost.** A reply that would wait over a second or two for its turn is refused, and may then wait up to 10 s. Calls other than replies are bounded only by their deadlines.
