# K105: on a starved host one reply in 100 waited over 20 s, most of it refused

**Found by** a run of `newsday` on a host that stole much of its time.

**Cause.** Late passes made acknowledgements late, and the reply budget took that for a queue in the network. It then outlasted the shortage, as in [3047](bug-3047-pushing-back-outlasted-a-slow-spell.md). `peak` on desks of one core showed the same: its slowest replies spent 60.7 s being refused, the last 20 by desks that were half idle.

**Fix.** That of 3047. A shortage of processors is now met by [the limiter](../bounded-work.md).

**Test.** `TestPushingBackEndsWithASlowSpell`. `newsday` has not been run again on a starved host.

**Cost.** See 3047.
