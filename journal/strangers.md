# What a stranger may cost

Testing 817f1e4 from the outside found three ways for one laptop to stop the tip line so that it stayed down, and one to
lock every editor out. `siege` had seen none of them, because it besieged a stand-in with small budgets.

## Tiny messages

A message can be four bytes on the wire, and each was a record: 260 bytes of spool and 500 of memory. A whole window of
them, 65,000, passed the limit on one step, and the step was tried again each second for ever.

| option | why, or why not |
| --- | --- |
| file at most so many in a step | Mends the step, and leaves the cost: 300 KB still become 17 MB. The source's end does this, since its newsroom is no stranger. |
| a quota of messages, and leave the rest in the stream | Those bytes are already acknowledged, so they would have to outlive a session that fails. That is a second place for tips to live. |
| pad each message to 256 bytes | Proportional, but every short reply would take four times the room in a packet's tail. |
| **file what arrives together as one record** (99fb5f2) | The cost follows packets, not messages, with no limit for an honest source to meet. Everything acknowledged is still filed in the same write. |

Only the last was built. 200 poisoned sessions, 13 million messages, left a desk at 0.02 cores and 251 MiB, where 250
had locked editors out. The price is that a position no longer names a record: a reader may have to look back to the
last multiple of 256. A handler that fails now waits 1 s, 2 s and so on to 5 minutes: 20 calls in an hour, not 3,600.

## Seats

A flood that completes its handshakes differs from a crowd only in size, and `full-house` demands that live sessions
which have said nothing but hello keep their seats. So making way cannot be the whole answer: a flood can say hello, and
keep 100,000 sessions alive with 500 packets a second. It has to be kept from filling the house at all.

- **A price by the share of seats taken** would have charged `full-house`, which fills all of its 2,000.
- **A price by rate** cannot work: [admission.md](admission.md).
- **A price by the absolute size of the crowd** is what we have. 50,000 are free, and each 2,500 more double it. In the model of
  `intake/door_test.go` four cores get 67,753 seats in ten minutes, and do not fill the house in three hours. Counting only open
  sessions would let a flood open and close them for nothing, so openings count for half an hour too: 79,116 that way.

The price stops at 25 bits, so four cores would fill the house in some seven hours, and special hardware at once. A returning
source then still gets in, by displacing a stranger, for 23 bits. A reserve of seats was the alternative, but a flood can
fill a reserve with true returns to conversations of its own.

Two things went wrong on the way. The first version (f900796) announced a shortage again in the turn in which it had
answered it, so one newcomer could cost two sessions their seats; its own test caught that, but only on a busy machine.
And letting a hello wait four seconds for a seat undid the older defence: the flood's waiting hellos, which had paid
nothing, took each seat as it was freed. The short `flood` held 70% of the seats, against a limit of 50%. A waiting hello
must now meet the present price, and the figure is 10%.

## Quotas

We expected a quota for each conversation to do the work. It does almost nothing: ten minutes of 100 Mbit/s fit the
quotas of 1,100 sessions, or with documents 35, and the flood has 60,000. What bounds the spool is that the quota for chat shrinks as
the node fills, which is max-min fairness: the heaviest strangers stop first, and a newcomer keeps 8 KiB. The same cannot
be done for documents, because a floor that is any use to an honest source, times 60,000, is more than any spool. So a
newsroom that fears floods should keep its documents in a bucket.

A quota drops bytes before they are acknowledged. Leaving them unread in the stream would have needed no new call, but
would have acknowledged up to a window that no editor could see.

## Signing in

One limit was shared by everyone, and five guesses from anywhere locked a name. A limit by address alone fails editors
behind a proxy, and falls to anyone with many addresses. Checking the cheap code before the dear passphrase would let every real
editor through any flood, but would also let someone who has the passphrase guess codes at the flood's rate. So each
address has its own guesses at each account, familiar addresses have their own slot for Argon2, and only someone with
one factor can lock an account. The first version left strangers a slot with no pace, and a small siege showed the desks at four cores.
They now stretch two strangers' passphrases a second.

## Returns, and what the siege showed

A return copied a whole history for the price of an opening. A stranger's conversation now rests between returns, and the
waiting is done outside its line: inside, it would have held up the editor who wanted to delete it. Those waiting sessions were then
in no list, and a purge of 58,754 left two. They now count as idle.

The first full siege gave no verdict, because 300 stalled handshakes of 16 KiB took the attacker's own uplink. The second (aada29a) met every limit
but two: that purge, and the CPU.

## The minute after

A minute after that siege the desks used 1.06 cores, against 0.37 before. We suspected the sessions left behind, and then the spool's compaction.
So we profiled a siege of four minutes, which left 42,000 sessions. These are the three desks together, in cores, each over ten seconds:

| | all | compaction | collector | the rest |
| --- | --- | --- | --- | --- |
| before the attack | 0.27 | 0 | 0 | 0.27 |
| 20 s after its end | 0.55 | 0.10 | 0.07 | 0.38 |
| 40 s | 0.51 | 0 | 0.03 | 0.48 |
| 50 s | 0.47 | 0 | 0 | 0.47 |
| 60 s | 0.37 | 0 | 0.03 | 0.34 |

The sessions' timers cost nothing that we could see, and compaction was the smaller part. What stood out was the jobs of returns that waited outside a line.
Each asked again and again, with several writes each time, and was failed after its minute, though a heavy history rests for longer than that.
The attacker's last returns thus ran out just as the CPU was measured.

| option | why, or why not |
| --- | --- |
| wait for less than a minute | An honest source with a long history, who returns twice, would be failed where it now gets in. |
| give up when the source has gone | A quiet source is not known to be away for over seven minutes. |
| **fail at once a return that cannot have a place in time** (41ad70a) | It would have been failed anyway, unless an editor had answered or deleted within that minute. |

Only the last was built. The one full siege since met every limit ([hostile.md](../docs/hostile.md)): 0.37 cores against 0.29 before, and none of 60,741 left
by the purge. The minute after took 31 s of CPU, where the two before took 73 and 66. Those jobs were under 1% of its samples, compaction 23% and the collector 17%.

Two doubts remain. The short siege never showed 1.06 cores, and the earlier runs shared a much busier machine, so we do not know how much of the gain is this change's.
And the measure is one spell of ten seconds: five seconds that began 40 s after the end took 0.71 cores, which is over the limit.

## Purging

Nothing tells a real tip from a flood's, so the command does not pretend to. By default it deletes only what holds no tip.
`--unread` deletes the rest of a stretch of time, and spares whatever an editor has touched.
