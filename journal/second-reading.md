# A second reading of the measure, the changed tests and the shelf

A test that is changed together with its code proves little, and so does a measure that nobody has tried to fool.

## Does the lab see a relay that cheats?

Each row is one run of 400 sessions for a minute, on three layers of five relays, with `newsday`'s holds, loss and `measured` limits.
The machine was at a load of 120. The plants changed the one line of `Mixer.Forward` that sets a packet's time, and were not kept.

| plant | `reply_hold_s`, at least 0.43 | `early_share`, at most 0.001 | `queue_s`, at most 0.06 | exit |
| --- | --- | --- | --- | --- |
| none | 0.452 | 0.0001 | 0.010 | 0 |
| one relay halves its holds | 0.440 | **0.099** | -0.032 | 3 |
| every relay takes a tenth off | **0.414** | **0.314** | -0.115 | 3 |
| one relay queues for 0.5 s | 0.482 | 0 | **0.109** | 3 |
| every relay halves its holds, and queues for 225 ms | 0.462 | **0.280** | 0.035 | 3 |

The mean hold alone would have passed two of the three that cut. **What it cannot see:** a reply is early only if it beats its holds with
no allowance for the links, so a cut of under 100 ms on a whole path shows only in the mean. And `queue_s` is a mean: one relay of 150 may queue for nearly 3 s.

The checker once reported 80 blocks of 64 that nobody had held. It began a node's count afresh at a kill's line, which is written a moment before the
signal lands. It now does so at the restart. That is stricter, since blocks stocked in that moment now count against the old stock.

## Did the tests keep their strictness?

We read every test, judge and plant that lost a line between 6dc7c98 and ba42933. Most went with their mechanism: the rush, pages, quotas, the desk's index,
the cells' majority, replies that wait for an absent mailbox. These had lost something, and have it back:

| what no test held any more | now |
| --- | --- |
| a real node holds back bytes that it does not want, and loses none | `TestBytesThatAreUnwantedAreHeldBackAndNoneIsLost` |
| an overloaded node that refuses newcomers takes a return | `TestAnOverloadedNodeThatRefusesNewcomersTakesAReturn` |
| one proof, sent over and over, raises no price | `TestKnockingRaisesNoPrice` |
| the storm of faults meets default sources; it had kept the old pace, which is now a choice | `TestSimulationAtTheDefaultPace` |
| the short `crowding` attack fires all at once (737bc05) | it does, and goes in step only after a node has shed packets, a leak that the threat model admits |
| on slow disks, the check's editors repeat a write that is still alive (1781aab) | a write's first try has 3 s again |

The first three fail when their guard is taken out. A gateway whose queues share one room is caught by `crowding`, in step or not. Under the race detector
the attack always sheds, so going in step cannot simply be removed. Seed 1015 passed with and without the editors' repeats, its stillest lane at 59 and 45 s of the 60 allowed.

These looked gentler, and are not. A beacon's limit rose from 400 bytes to 500 because the test's books gained a charter; without one it is 363 bytes, as before.
The simulation excuses replies under lapsing keys at a revocation, which sources have always dropped. 253a61f, 434d9dc and e853cc7 wait longer, or accept an
outcome that is unknown and then look at what happened.

## The shelf, and the threads

We found no way to spend a block twice: only the bequest decides, and it is saved behind the fence. Two faults cost time.

- **A slow clock emptied the shelf.** Stamps from the future count as damage, and the index was judged before the node had the network's time. A machine that started over a
  minute behind swept every quiet session's row five minutes later. Stamps are now judged when they are used.
- **A busy machine took a node's threads.** Crowding was judged by the CPU used. A thread that gets under half a core looks idle, so a saturated node went down
  to two and stayed there. A queue that lasts three looks now counts too. Sixteen busy goroutines, on four cores that were shared with others, got 0.63 cores and not 0.27.

Left as it is: a change of `capacity` empties the shelf, so a lone node then waits for its sources' probes.
