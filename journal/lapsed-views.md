# A view that runs out with no authority

**The problem.** The authorities were stopped, and each gateway and desk was restarted once, one at a time, with keys of 40 s. All looked well until the epoch ended.
Then nothing passed, and sources were told that their clock was wrong. There were two faults.

## Nobody had the descriptors any more

An opinion's signature covers a day of keys, but only a node that holds the descriptors can turn it to the next epoch. Authorities give those to gateways and intake nodes, who kept them in memory.

| option | |
| --- | --- |
| Give them to the relays too | One line, and it would have passed the test. A day of patching restarts the relays as well. |
| Pass them on the gossip links | It needs no disk, but a new frame is a new version of the link, and it fails if all restart together. |
| Save every Book | A write at each change of the view, on every gateway, for something that is all but never read. An old file would also be there at every start. |
| **Save them while an outage lasts** | One write when it begins and one each epoch. The file goes when a majority is heard. |

The file is believed no more than a stranger is: the opinions are verified, and the descriptors must hash to what those sign. What is left is a power cut that takes the authorities and every gateway at the same instant, after which the authorities stay down.

**A wrong first try** used the file at once. `TestRestartsWithNoAuthority` failed: the gateway published the authorities' last word before gossip had brought the notices, and so a relay's dead key.
Now a node waits up to 5 s to be told the view, and only then adds its own Books.

## A source cannot tell a stale view from its own fast clock

Both look like keys of the past. Its clock is its only defence against a replayed view, so it must refuse them either way.

| option | |
| --- | --- |
| Gateways tell the time | A new frame, and old programs would go on blaming the clock. |
| Name both causes in the message | True, but every source would then fiddle with a clock that is right. |
| **A gateway hands out no view that has lapsed by its own clock** | The source finds no directory, which it already reports as a network that is down. Old programs gain too. |

A gateway whose own clock is wrong, or that lies, can still give a source the wrong idea, but only while none of its other gateways works.
