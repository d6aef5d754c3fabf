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

[hostile.md](../docs/hostile.md) has the figures. `siege` now passes on eight cores. The half-hour on two cores misses its p99, with 3.12 s against 3.

Our first try of it, on a machine with a load of 150, had a p99 of 9.7 s under crumbs and refused 245 hellos. It showed three things that the simulation could not (mended in 22a36ad).

- **Guesses at sign-ins took over a quarter of the desk's time,** and more in garbage, since two stretches a second were allowed whatever the cores.
- **A stream that holds nothing takes 488 bytes,** and a session may open 64, which more than doubles it. They now count, and further ones wait while memory is short.
- **The moment of becoming overloaded refused everyone for up to 3 s,** because that window's openings were counted against the trickle.

The p99 was worst in the tricks that cause many small commits. Our guess, not tested, is that strain bites late: the strangers' pace falls from 16 MiB a second whatever they really use, and its purse holds ten seconds of it.

The ration itself has hardly been met outside the simulation. With history folded away, the half-hour's index stayed near 100 MiB, where rationing begins at 384. A flood of empty documents once reached 385, and then stalled at the door.

## What we got wrong

- **First words were set aside only for sessions that opened during the rationing.** One that opened a moment before it began waited 84 s (*simulated*). Any that comes in a trickle now has them.
- **Behind `Accept`, every session with no stream was idle.** Three tests of the limit then saw live sources make way. It must be silent too.
- **When strangers had used up their part, a return was let in and could not say who it was,** since it is a stranger until it has. A transcript showed a seat and no tip.
- **We expected to end with less code.** The machine is no larger than the files that it replaced, but the mends above are new: some 200 lines more in all.
