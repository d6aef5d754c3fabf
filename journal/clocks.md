# Whose clock counts

## The problem

At 817f1e4 every machine believed its own clock. Setting one process's clock, from the outside, showed three things.

- One desk node, a year ahead for 45 s, deleted 30 conversations of 30 under `keep_days`.
- An intake node 3 h ahead took every block for expired. It kept its shards, and reported itself well.
- A source 3 h ahead for 100 s erased live credentials, three times in nine.

The tests had only made clocks jump for seconds, and none had crossed a sweep.

## Where the time of day was used

| where | what a wrong clock did | now |
| --- | --- | --- |
| a node's keys, and which opinions it takes | erased live keys; froze its view | the network's time |
| an authority's opinions | lost its vote | the network's time |
| the intake's stock | discarded every block | the network's time |
| reply numbers after a takeover | far ahead, so after a restore from an earlier backup the source would ignore all snapshots | the network's time |
| a source's credentials | erased live ones | the view's epoch |
| when a source replaces ageing blocks | too late or too early, which also told the service its error | counted from the view's change |
| the desk's sweep | deleted conversations, logins and the audit log, and failed sessions | the earlier of the network's time and its own |
| the desk's stamps | one that was behind had a right clock delete early; the inbox and the log were out of order | the network's time, and a conversation's last activity never goes back |
| invitations | one from the future outlived its account's removal | refused |
| every other timer | nothing: Go's monotonic clock | as before |

Only the three above were seen in a run. The rest were found by reading.

## Options

None of the three that lost was built.

- **Detect a jump**, by comparing the time of day with the monotonic clock. It misses a machine that starts wrong.
- **Ask the other intake nodes.** A desk of one node has nobody to ask, and it does nothing for relays.
- **Count only the time that the cluster has been running.** It needs no clock, but a desk that is off half the time would
  keep conversations twice as long as its editors were told.
- **Ask the authorities.** Every node already has an authenticated link to each, with a heartbeat every 2 s, and already trusts
  their majority with far more. Eight bytes in the heartbeat do it. This was chosen.

The first plan was for a node with a wrong clock to notice, and give up its shards. Going by the authorities' time avoids that:
the node just works. The same holds for relays, gateways and an authority itself.

The median alone is not enough. With one authority down, there are two readings and no telling which is right. So a node keeps its own
time unless a majority says that it is too early, or a majority that it is too late. An authority reports its raw clock, not the agreed
time, or the three would echo each other and drift.
That is not enough for deleting, or for the stamps that deleting counts from: see [685](bugs/bug-685-a-disputed-clock-deleted.md), and [the calendar](calendar.md), which replaced its fix.

The `signed` time in opinions looked as if it would do with no new format. It can be 30 s old, or a day if the authorities are down,
so it shows only that a time has passed. That is enough for a source's credentials, and not for choosing keys.

## A source is told, and does not connect anyway

A source could take the time from the view, once both gateways agree. But then two hostile gateways could replay a view of any age, such
as one from an outage in which only their accomplices were listed. Its own clock holds that to a day. So it says that its clock is wrong.

## Withdrawing

A node can still be unable to reply: it may reach no relay, or no authority. It then says so in its fence, and hands all its shards
over in one commit. It does so only if another node has been well for 4 s of that. Otherwise an outage of the authorities, which the nodes
notice up to 2 s apart, would move every session twice and gain nothing. If all are in trouble they keep their shards, so editors can still read.

The check then found a node whose own disk was full: it kept its 20 shards and refused every save. That is trouble too. And a plain yes or no
would have given such a node its shards back whenever the authorities were away, since all nodes then say yes. So trouble has two grades.

## Long holds

`confirmWithin` was 45 s, and a round trip with holds of 30 s takes about two minutes. Eleven other timeouts stood for some round trips too.
All now pass through `when.Stretch`, which changes nothing up to a hold of 500 ms. The intake's proof-of-work challenge was among them:
it would have lapsed before any answer came.
