# The last outside run of the check, and the scripts

This follows [the first outside check](outside-check-level-7.md) and [more shapes](more-shapes.md). Its judgements are model-made. Each seed ran once, up to seven at a time on six processors.
That was too many: the processors often had no idle time. The two commits differ only in the source's screens and the record.

## The check

Of 31 seeds, 25 held. A number in brackets is the seed whose shape that one has.

| code | seeds that held |
| --- | --- |
| 0622b6ae | 27515 (25), 27518 (28), 27519 (29), 27528 (38), 27551 (1001), 27554 (1004), 27585 (5003), 27589 (5007), 27594 to 27597 (7002 to 7005), 29664 (34), 29732 (5010), 30352 (30002), 30353 (30003) |
| c5263c33 | 27531 (41), 27532 (42), 27542 (52), 27552 (1002), 27556 (1006), 27583 (5001), 27584 (5002), 27591 (5009), 70151 (70001) |

**Most of those with editors tried them less than they seem to.** An editor gives up a request after 3 s, and so often signed in only after one to eight minutes (2963). In 27518, 27528, 27583, 27595, 29732 and 30353 it then read four conversations or fewer before the audit.

**These failed, and stay failed.** None was found to have lost, doubled or reordered anything, but 27567 never reached its audit.

| seed, shape and code | what showed | why |
| --- | --- | --- |
| 80151 (80001), 0622b6ae | Two sessions of 257 had no block for 101 and 106 s. | **2961, open.** Their owner was cut off while the heirs' shelves went back. When it returned it discarded all their blocks. It had none to ask for more on, and the sources were quiet, so they waited for a routine supply, as in K111. The blocks that stay in memory do not outlive a takeover. |
| 27553 (1003), c5263c33 | A session that the service had ended in good order, with every byte, failed at its source: "the service no longer has this session". | **2962, mended.** See below. |
| 27567 (2002), c5263c33 | The cell was not well again in time, so there was no audit. | The desks kept taking each other for slow or dead, for five minutes after the last fault. Probably overload. |
| 27578 (2013) and 27561 (1011), c5263c33 | Openings stood still for up to 87 and 74 s. The editor read nothing. | 2963. Probably overload. |
| 27529 (39), c5263c33 | The record is incomplete: the editor read nothing before the audit. | 2963. Its requests for an invitation's page timed out for ten minutes. |

Overload is not proved for the last four. They ran side by side, at the busiest time.

**Not run on this round's code:** 43 to 50, 55 to 58, 1007, 1008, 1012 to 1015, 2010, 2014, 5004 to 5006, 5008, 7001 and 30007.

### 2962: a closed session changed its keys

The source closed, and the service's farewells were lost. The source knocked, and since its keys were due, the intake answered with new ones. It deleted the session five seconds later, having seen no packet under those.
Its last reply was then under the old keys, and did not answer the next knock. That is read from the blocks in the record, and `TestASessionThatIsOverKeepsTheKeysOfItsLastReply` fails in the same way without the mend.

A session that is over now gives new keys only if the two ends' keys differ. The seed was not run again. Keys that were offered just before the end, and never shown, could still do this.

## Can f7cad574 hide real damage?

By reading, it can put off an alarm, and loses nothing. `load` is the only caller, and already threw away whatever was read of a lost shard. So the commit removes only a line of the log, and a shard that is lost stays so.
Damage to the shared state is met again by the next owner, who raises the alarm. Damage to this node's copy alone is left to the node's own checks, or its next turn as owner.

It does not prove 2801's cause. If a session can be read half old and half new *before* its node knows that the shard is lost, the alarm still comes. Shape 30002, which found it, held once here.

## The scripts

Of the earlier testers' 145 scripts, **137 passed,** on the same two commits. Those include the tunnel's seven. Two failed, three ran out of time, and three were not run.

The port is that of the first outside check, made again, and **nobody else has read it.** Each newsroom has two archives, and a script takes from both. An act with no version is given the editor's present one. The log's objects count as no document.
A script that gave no verdict for want of a port ran again once it had one. These stories changed:

- **K7** takes its part from one archive, and once from the other. Each time the document downloaded.
- **K6** passes, with three desks and with one, since the desks have archives and refuse their old disks. It says nothing of a service with no archive.
- **Refusals that the product has gained are accepted:** of an old disk (K8), of a second choice of team, by `seal-stored`, and of a log that ends too soon, which replaces the story of `move`.
- Two no longer wait for what should now not happen: a session's end after a restore, and "spare key alone" after a new laptop.

| script | result | why |
| --- | --- | --- |
| K3's | fails, as before | The server got 4,284 bytes of a million. A second script looked at both ends, and each saw a cut, which P4 and P77 allow. |
| a colleague's note counts as unread | fails, as before | That is now meant. |
| K18's; a purge while a cell is down | out of time, as before | Probably 2101. |
| a newcomer's past | out of time, as before | It enrols dozens of editors. The cause is not proved. |
| 144 keys | not run | There was no time. |
| a full disk hides a finished upgrade; a salvaged editor | not run | They need `finish-upgrade`, and the salvage of a damaged disk, which are gone. They were not retold. |
