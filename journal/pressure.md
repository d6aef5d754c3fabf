# One machine for the intake's pressure

## The problem

Twice running, a stranger filled a shared budget by a kind of key that no quota counted. The second time it was 140 MB of single bytes on reset streams, which closed a cell to everyone in 50 s, and
lawful empty documents did the same. Two cores took every seat of a four-core desk in three minutes, because the first 50,000 were free whatever the limit. And one return on a full line ended three
sessions, because each node served the whole shortage. All three fell between eleven files that called each other both ways.

`internal/service/pressure` (0fcfd0b) replaces eight of them. It has no clock or I/O, so half an hour of attack takes a second, and the scripts in its `testdata` show the policy at work. Figures marked *simulated* come from there.

## Room: a ration for all strangers together

| option | why, or why not |
| --- | --- |
| one more quota for each trick | That is what had failed. And [a quota for each conversation does almost nothing](strangers.md#quotas) against 60,000 of them. |
| keep a saved total of what strangers hold | It must follow every answer, deletion, fold, return and restore. The spool's own size and count of keys are always right, and cost nothing. |
| a session may hold so much of what is left | Worked out on paper. Sessions that come one after another make what is left fall geometrically, and what a newcomer gets stays tiny after the stranger has gone. |
| **free up to a level, and then a rate: what is left, over an hour** | Built. It can never be used up quickly, and it comes back by itself, since it is a rate. |

Cost is counted where a session's changes are committed: their bytes, and a KiB for each key, whatever they are for. Growth of its memory counts too, or pieces out of order would be free until all were saved at once.
A key that is only written over counts like a new one. That overstates a message about three times, which does no harm, because the rate follows the real level.

The ration alone would make an honest newcomer one of 2,000 packets a second that compete for 40. So half of it is kept for first words, and the door lets in only as many as that half can carry. Work thus buys room, without a rule that says so.

*Simulated*, with eight cores and 100 Mbit/s for half an hour, and nothing ever folded away:

| every packet leaves | at the end | of the strangers' limit | an honest newcomer's longest wait |
| --- | --- | --- | --- |
| four keys | 1,744,000 keys | 2,097,000 | 11 s |
| 3,700 bytes | 2,264 MiB | 3,840 | 14 s |

`SetQuota`, `SetMemory` and the newsroom's three quotas went.

## The price follows the rate

The old price followed the number of sessions, so it stayed up after the stranger had left, for as long as its sessions did. Now the number of seats left sets a *rate*, and the price is whatever holds openings to that.
[admission.md](admission.md) says that a rate cannot tell a flood from a busy day, and it cannot: so the first three quarters of the seats are still free.

We first meant to set the price from the work lately paid, as the old door did for abandoned openings. On paper that fails at low rates: honest sources pay the price too, and a trickle of over a quarter of the allowed rate would
keep it up for ever. Counting openings has no such floor. One too many in three seconds doubles the price, and three seconds with none too many halves it.

*Simulated*, on the 45,000 seats of a two-core desk: eight cores hold 41,540 after half an hour, or 41,717 if they let the price fall between purchases. Newcomers wait 11 s at most, and pay nothing 40 s after the end.
The cost is to an honest crowd that outgrows the free seats: of 40,000 that come to that desk in a minute, the last 6,000 pay, and the slowest waits 23 s.

Under 4,000 seats nothing is asked. `full-house` fills 2,000 seats in half a minute from one machine, and no door could tell that from an attack.

## Making way

Nodes used to announce a shortage as an event, and each answered it. We looked at three mends.

- **Each node serves only its own hellos.** No messages at all, but with few candidates a source is refused while a seat is to be had on another node.
- **A node claims part of an announcement by a swap.** Claims must then expire, and a seat that is slow to come free is claimed twice.
- **The ledger says, for each shard, how many wait and how many are leaving.** Built. It is state, so the next owner's recount clears it, and a seat is freed and uncounted in one write. Two loops and one entry went.

That alone would not settle a full line: whoever is displaced returns, and displaces another, for ever. So seats that come free are kept for returns for 30 s.

## Strain

An overloaded node used to refuse every newcomer, so a stranger who could slow it could close the line. Now slow commits first cost the strangers their packets, unread, by the same kind of purse as the ration. If that is not
enough, the price goes to its highest, and only what comes beyond ten a second is refused. No laptop can buy ten a second.

## Behind `Accept`

A session's unacknowledged bulk answers may take a 32nd of the spool, times the square of the share that is left. With the share alone, a few hundred sources that do not read would fill it. With its square the 1,000th still has 60 KiB.

A quiet source probes every 15 to 45 s, and a third are lost, so silence proves nothing for minutes. To know in one, the intake now asks a silent source to answer, but only behind `Accept` and while it has a stream.

## On the real programs

[hostile.md](../docs/hostile.md) has the figures. The half-hour on two cores at first missed its p99, with 3.12 s against 3.

Our first try of it, on a machine with a load of 150, had a p99 of 9.7 s under crumbs and refused 245 hellos. It showed three things that the simulation could not (mended in 22a36ad).

- **Guesses at sign-ins took over a quarter of the desk's time,** and more in garbage, since two stretches a second were allowed whatever the cores.
- **A stream that holds nothing takes 488 bytes,** and a session may open 64, which more than doubles it. They now count, and further ones wait while memory is short.
- **The moment of becoming overloaded refused everyone for up to 3 s,** because that window's openings were counted against the trickle.

The p99 was worst in the tricks that cause many small commits, because strain bit late. It took four slow commits to begin, ten more to bring the strangers' pace down from 16 MiB a second, and their purse held ten seconds of it.
Now every slow commit halves the pace, and the purse holds two seconds (2a95e01). The least pace is unchanged, and by our estimate is more than a busy day's strangers use. The worst trick went from 4.07 s to 3.34, the whole half-hour to 2.51, and `siege`'s worst from 3.65 s to 2.24. The stranger had faltered in the first run, so the second was harder.

Reading for tricks that the findings lack gave two, which the half-hour now plays. A newcomer was not paced for its first 64 KiB, so a hundred openings a second would have carried the stranger's whole link. An opening costs 15 KiB, and the exemption is now 32.
And a hello for an open session is read even under strain. That proved to cost little. Neither was run before the mend.

The ration itself has hardly been met outside the simulation. With history folded away, the half-hour's index stayed near 100 MiB, where rationing begins at 384. A flood of empty documents once reached 385, and then stalled at the door.

## A purge that fell behind

After `half-hour`, a desk still listed 7,110 purged conversations, took 3,488 MiB, and did not stop within ten seconds. We cut the attack to six minutes of openings, crumbs and empty documents, and profiled its purge.
47% of the desks' time was one search through all running jobs, made once for each document's chore, under the lock that the inbox and a stop both need. A count for each session replaced it (4ff73c8).

| one run each | the purge | left | peak | honest reply p99 in the attack |
| --- | --- | --- | --- | --- |
| before, on a machine that other work filled | 135 s | 0 | 2,338 MiB | **8.4 s,** with takeovers, and editors refused |
| after, on a quieter one | 86 s | 0 | 2,671 MiB | 2.4 s |

The short attack never showed the stale list or the slow stop, so that this was their cause is an inference. Every chore still has a goroutine on every node, which is the first suspect for the memory.

## What we got wrong

- **First words were set aside only for sessions that opened during the rationing.** One that opened a moment before it began waited 84 s (*simulated*). Any that comes in a trickle now has them.
- **Behind `Accept`, every session with no stream was idle.** Three tests of the limit then saw live sources make way. It must be silent too.
- **When strangers had used up their part, a return was let in and could not say who it was,** since it is a stranger until it has. A transcript showed a seat and no tip.
- **Grants were kept within the ration by counting what was outstanding.** So one that was never used kept an honest upload at its first 64 KiB for an hour. Taking it back would not do, since it can be claimed again.
  A grant is now paid for when it is made (c2b98c6), which is one rule fewer.
- **"The newest makes way" went by when this node had loaded a session.** After a takeover, the oldest sources looked newest. It now goes by when the session opened. We found nothing else in reading evictions against stops, restores and takeovers:
  silence is counted from the loading, and a dead node's counts in the ledger end no more sessions than were wanted.
- **A source could be told "full" while a cell had seats.** A cell is listed as full when its commits stall for 2 s, and an opening that had moved on kept its seat. A test that failed only on a starved machine was right.
  A source now asks three cells before it believes that, and a small service refuses nobody while an opening holds a seat (c49edae).
- **We expected to end with less code.** The machine is no larger than the files that it replaced, but the mends above are new: some 200 lines more in all.
