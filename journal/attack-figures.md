# The attacks' figures

Every run of `wick-lab attack` that [the threat model](../docs/threat-model.md) and [hostile.md](../docs/hostile.md) sum up, with its control, as of b2a2f602.

## Anonymity

`wick-lab attack` repeats what follows. Those under the first two headings need root and take from five minutes to an hour, so they run only when named. Each limit
has a control, in which the defence is taken away and the attack must succeed. An AUC is the chance of ranking a right guess above a wrong one: 0.5 is a coin, and 1 is certainty.

Those two groups, `alone`, `steady` and `crowding` run real nodes. The others run the real state machines on a virtual clock, in a model of `newsday`'s network. Hostile nodes and sources are in [hostile.md](../docs/hostile.md).

### Pinging

The service is alone. It has 200 guesses at a source's address, pings each five times a second, and looks for the one whose link has a queue at the right times. Each link has a plain
queue and a quarter of its speed up, and the pinger's own path adds 3 ms of noise. It needs routers that answer pings.

By default, gateways pass a source [16 replies a second](../docs/links.md), uploads stay at 1.4 Mbit/s, long runs of packets go in small pieces, and a service [cannot keep a source racing](../docs/sessions.md).
Each cell has how many of 24 default sources were named, their mean rank as an AUC, and in brackets how many of 8 `fast` ones. Luck names one in 200.

| the service | 2 Mbit/s down | 20 | 100 |
| --- | --- | --- | --- |
| fires four `volleys`, and looks for a full link | 0, 0.95 (0) | **0, 0.45** (8) | 1, 0.42 (0) |
| the same, for a faint delay | 20, 1.00 (0) | 0, 0.41 (0) | 0, 0.42 (0) |
| times an `upload` of 5 MB, and looks for a full link | 1, 0.68 (0) | **1, 0.60** (3) | 0, 0.57 (2) |
| the same, for a faint delay | 1, 0.44 (0) | 1, 0.83 (1) | 1, 0.55 (1) |
| the same, by the quickest echoes (a later run, 1db7d31e) | not run | 2, 0.90 (0) | 0, 0.52 (1) |
| is `patient`: stirs the source and lets it rest, for 5 minutes | 19, 1.00 (7) | 1, 0.67 (0) | 0, 0.38 (0) |
| the same, for an hour | 24, 1.00 (8) | 0, 0.69 (8) | 0, 0.42 (0) |

Each is one run (f937ede), and luck moves a rank by 0.06. Where no `fast` source was named, the cell proves little. A second run of `upload` named 4 at 2 Mbit/s and none faster, with ranks of 0.69 and 0.86 at 20.
Half of its sources came by WebSocket, as the page does, and delayed pings by the same. No real browser was pinged, and its slower timers make larger pieces. [The journal](pinging.md) has more.

**At 100 Mbit/s every attack is at chance. At 20 the volleys are, but an upload or an hour's patience shortens the list** (on a busy machine, an upload once named 4 of 24), and more of either would name the source. **A slow link gives it away in minutes.**
A slower upload [shows less, but still shows](pinging.md#slower-uploads-and-smaller-pieces). By these attacks `constant` sources were named once in 216 tries, as by luck.

`beat` only pings, and looks for links that carry `constant` pacing. At 20 Mbit/s, in five minutes, it named 0 of 24 by a beat (rank 0.50), and 8 of 8 that were given one. By their steady load it named 1 of 24 (0.62).
In 40 minutes that was 5 of 24 (0.90), and no idle default one (0.52), which is [why it is not the default](bugs/bug-505-pinging.md#the-default-stays). That evidence takes each address's idle delay as known exactly. At 2 Mbit/s pings show which addresses keep that pacing (24 of 24 in five minutes, and 15 by what is left of its beat in 40), and so when they start and stop.
So Lanternpost [times the link](../docs/links.md), and under about 3 Mbit/s up sends nothing until the source agrees.
It does so only as a session opens, and the library only if asked. That misses a later move to another link, a link that is slow only downwards, a shaper that lets 13 KB through, and a gateway that delays the first pings.

### Naming gateways

**Wick does not hide a source's gateways from a service that has a last-layer relay,** which must be told where to send each reply ([why](bugs/bug-506-a-sources-gateways.md#the-last-layer)).
The seven ways below, for a service alone or with one authority, are closed. But that authority can still [set a gateway apart](bugs/bug-530-a-liar-while-another-is-away.md) while another authority is down or cut off.
Pacing makes no difference. There are 12 gateways, so a guess is right one time in six.

| attack | how | gateways named | control |
| --- | --- | --- | --- |
| `early`: closed | gossips the next epoch's opinions to one gateway | **0** of 48 | a source takes them, if handed them |
| `parked`: closed | pushes its own replies out of a shared queue | **0** of 16 | 16 of 16, on blocks from before the gateway restarted |
| `flicker`: closed | changes its era so briefly that only some gateways publish it; 17 minutes | **12** of 96; before the fix, 68 | 12, from another session's packets |
| `timing`: closed | fires volleys, and times each gateway's work, over loopback | **3** of 16, by either of two measures; before the fix, 16 | 1 and 4, with no volley |
| `casting-vote`: closed | has one authority list an intake node at one gateway at a time | **0** of 48; before the fix, 48 | every session shows it, when all gateways list it |
| `list-flicker`: closed | `flicker`, with a sealed newsroom's key list; 9 minutes | **16** of 96 | 16, from another session's lists |
| `list-vote`: closed | has one authority show each gateway a key list of its own | **0** of 48 | every session has one that all authorities are given |

The last five are one run each, on a machine so busy that it may have hidden a faint signal from `timing`.
Not measured, and not closed: a gateway's handshakes and its kernel's acknowledgements can still be timed, and so can its frames once it is overloaded.
And gateways can publish different views [when clocks, links or a second authority fail](../docs/directory.md), or if they run different releases.

### The service alone (`alone`)

Fifty sources hold two conversations each. In the control each says its address, and the service logs it.

| | chance | attacker | control |
| --- | --- | --- | --- |
| addresses and mailboxes in its decrypted traffic, heap, disk and debug log | 0 | 0 | 50 in each |
| a block's gateway, from its bytes (AUC) | 0.5 | 0.50 | 1 |
| conversations paired by the bytes that they share | 1% | 0 | 100% |

Two conversations on one computer still go offline together.

### A gateway that fails (`outage`, `crowding`, `lossy`)

The service guesses which sessions used a gateway that has failed. The table gives AUCs.

| the gateway is | killed | paused | silent |
| --- | --- | --- | --- |
| **sessions sent no message** (limit 0.6; control 1) | **0.49** | **0.51** | **0.56** |
| sessions sent messages | 0.52 | 0.71 | 0.91 |
| sessions first sent one two minutes later | 0.57 | 0.57 | 0.58 |
| sessions in which the source writes | 0.57 | 0.76 | 0.97 |
| sessions that are uploading | 0.47 | 1 | 1 |
| sessions probed with 16 old blocks | 0.97 | 0.98 | 0.98 |

Only the first row is closed. A gateway that fails without breaking its links swallows half of its sources' packets until it leaves the view, and the service sees the gaps.

In `crowding` it fills 600 padded links of its own at one gateway, and counts what reaches other sources. That gives **0.49**, against 0.99 if the queues shared their room.
In `lossy` one gateway drops 12% where the others drop 10, and ten minutes give 0.84. So mend or remove such a gateway.

### A service that hoards and lies (`hoard`)

It keeps every block, and claims to have spent them all. In the control, the clock that the source's limits run on goes forty times too fast.

| | an idle, honest service | attacker | limit | control |
| --- | --- | --- | --- | --- |
| blocks in a minute | 52 | 3,412 | 4,096 | 66,000 |
| blocks in an hour | 1,584 | 94,587 | 94,592 | 3.5 million |
| the source's packets a second, over 10 s | 0.6 | 11.8 | 80 | 120 |
| the same, with `constant` pacing | 4 | 4.1 | 4.1 | 160 |

Only a source's own document takes it to the rates for uploads. A service can then slow it at will, or keep it going by never acknowledging.
A file from the editors comes only once the source has agreed to it. Its size and time show on the source's link, and the newsroom chooses both. Once saved, it may be marked for that source, or call out when it is opened.

### The service and a watcher of links (`watcher`, `steady`, `phase`)

They watch 400 sources for ten minutes, and score every pairing by its likelihood. Luck moves an AUC by about 0.015.

| the service | default: named outright | `constant`: AUC | `constant`, with the source's gateways |
| --- | --- | --- | --- |
| fires bursts | 100% | 0.50 | 1 |
| listens to sessions that chat | 100% | 0.52 | 1 |
| listens to sessions that say nothing | 99.8% | 0.51 | 0.50 |

A watcher sees when a `constant` source's clock ticks, and a service could work that out from its packets. The gateways [shift them](../docs/links.md) by a secret part of a slot.
Told every slot's number for an hour, it scores 0.48, against 0.94 with no shift.

On real sockets, a `constant` source's links carry the same bytes whether or not the service fires
100 KiB at it, or ends its session. Cover goes on until the program is closed, so a source who is told that the session has ended should leave it running for a while.

| what each pacing costs | `fast` | default | `constant` |
| --- | --- | --- | --- |
| reply wait, median and p99, simulated | as the default | 0.79 s, 1.86 s | 1.34 s, 2.49 s |
| bandwidth | follows the traffic | the same | 16 KiB/s up, 31 down, always |
| an upload of 20 MB (`archive`; the last is simulated) | 784 KiB/s | 84 KiB/s | 5 KiB/s |
| a download of 5 MB | 122 KiB/s | 43 KiB/s | not measured |

### A watcher of all links (`layers`)

It follows a reply through the layers, amid `newsday`'s chat and the relays' loops. It is even told which packets each relay drops, and which are copies of one message.

| entropy left, and how often it names the source | 400 sessions | 40,000 sessions |
| --- | --- | --- |
| knowing nothing | 8.6 bits, 0.25% | 15.3 bits, 0.0025% |
| one packet, of five | 2.4 bits, 51% | 9.8 bits, 1% |
| a message on two blocks | 1.8 bits, 59% | 9.1 bits, 1% |
| a message on five blocks | 1.6 bits, 62% | 8.2 bits, 1% |
| control: one packet, with no holds | | 96% |

Five blocks give away about a bit more than two. The ten that a `capacity` of 128 sends give away [half a bit more](redundancy.md#the-default) than the default's six.
**With 400 sessions on so wide a network, mixing hides very little**: only a few sources are sent anything in the same seconds.

### A reader or a quiet source (`readers`)

A session's gateways, the relays and a watcher of its link know the time of every packet, which key each reply needs, and the stubs. They learn from 4,000 sessions, and guess at 4,000 more. Luck moves an AUC by about 0.01.

| the session is watched | AUC (limit 0.6) | control |
| --- | --- | --- |
| as it opens | **0.52** | 0.80, if a reader says no hello |
| the same, on real nodes and a real newsroom, with half as many sessions | **0.50** | 0.70 |
| as its gateway restarts, and a fifth of a layer leaves | **0.50** | 0.91, if sources are answered on their oldest blocks |
| as its desk dies, with half of a layer | **0.52** | 0.93, if a reader counts a stock of 16 |
| as it is cut off for half a minute | **0.49** | 0.90, likewise |
| as its whole cell restarts with no blocks | **0.52** | 1, if a reader opens again |
| as its desk dies, and for 40 quiet minutes | **0.49** | 1, likewise |
| as the network's keys change, and its own | **0.50** | 1, on the oldest blocks |

All the simulated scenes together give 0.51. Only the default pacing and a source's first opening were measured: one that resumes or returns opens differently, and is then talking.

## Argued, and not measured

- A service that pings faster, from nearer, or for longer finds what those above did not. A router that queues each flow apart hides more.
- The mean of many round trips gives the service a source's distance: about ±10 ms after 15,000. It also sees how fast the source's uplink and computer are, and when it restarts or reconnects.
- A relay that is given a false [site](../docs/directory.md) makes a path up to 2.5 times likelier. The loss of a site tells the service up to 1.6 bits of a source's gateways, and 1.8% of sources that began before sites were named have all theirs at one site.
- A service can measure how fast a `constant` source's clock runs, to some ten parts in a million in an hour, and so can a watcher.
- After a gateway's restart, the last layer sees which replies are on blocks from before it.
- A source that is offline for over 8 s dials its standby too, which may so see its address without ever being needed.

## Hostile nodes and sources

    wick-lab attack replay tag drop accuse two-faced evicted lying withhold herd swamp flood budgets siege half-hour half-hour-small

`--short` runs the forms that the tests use. The figures are from one run of each in full. The last four need 20,000 open files.

## Nodes

| attack | what is counted | attacker | control |
| --- | --- | --- | --- |
| `replay`: a relay sends each packet three times | packets seen twice beyond an honest relay, of 500 | 0 | 98%, with no replay tags |
| `tag`: a relay flips a bit of the header | packets whose session the service reads, of 500 | 0 | all, with the mark carried around the MAC |
| `tag`: or of the payload | the same | 0 | all, with it carried around the cipher |
| `drop`: a relay sends its heartbeats, and drops every packet | its time in a source's view | 7 s | the whole minute, with no probes |
| `accuse`: two relays of three drop all that is for one neighbour | that neighbour's eviction, in a minute | no | yes, in 7 s, when all three do |
| `two-faced`: a relay shows authorities two keys | time for which sources' views differ | none | all, when two authorities help |
| `two-faced`: and one authority helps | time for which sources use different keys | none | all, likewise |
| `evicted`: a last-layer relay leaves, keeps its key and returns; the service fires the revoked blocks | blocks whose gateway it reads, of 200 | 0 | all, when a generation can come back |
| `lying`: an authority evicts all of a layer but its own relay | paths through that relay (chance: 33%) | 33% | all, when two lie |
| `lying`: and signs keys of its own for a layer | paths with such a key | 0 | all, likewise |
| `withhold`: one of a source's gateways sends no updates | time for which it uses a relay that has left | none | all, when both do |

**What they can still do:**

- A relay can make the honest authorities disagree about it, and a liar then decides whether it is listed. Every gateway publishes the same outcome,
  [within these limits](../docs/directory.md).
- A relay that drops half of its packets was still in the view after a minute. [directory.md](../docs/directory.md) lists what else probes miss.
- The service can tell that a packet was marked, but not whose it was.
- A revoked block gets through if the hop before is hostile too.

## A stranger against the gateways

| attack | what is counted | attacker | control |
| --- | --- | --- | --- |
| `herd`: 11 of 12 gateways are down for ten minutes, with 400 sources | sources gained by the twelfth, of those that had not drawn it | 0 | all, when sources draw again |
| `swamp`: 2,000 links from one address send 32 times what a gateway can serve, for a minute | evictions and strikes | 0 | evicted, when probes wait among the flood's links |
| | the longest ping of an honest source | 0.08 s | over 5 s, from the flood's own address |
| `swamp`: 500 handshakes at an authority stall in a long certificate | those still open after 250 KB | 0 | all, with TLS as it comes |

Floods of pings, handshakes and noise from one address, up to 3.4 Gbit/s, evicted no node ([journal](gateways.md)). **A stranger can still:**

- **fill the wire.** The gateway then leaves the view, and its sources wait or use their standby;
- **cut a source off,** by taking down all three of its gateways, or leave it only the one that the stranger runs;
- **wait for people to draw again,** as they do with a new codename;
- **slow the sources that share its address,** such as a Tor exit's;
- **send good packets through other gateways.** 9,000 a second for two hours would fill a node's replay table. That was not tried.

## One stranger against the desk

[services.md](../docs/services.md) has the defence. The desks have their default settings, and the network the scenarios' holds and loss. Editors write 100 messages a second to 4,000 honest sources.
Every two seconds a new source leaves a tip, an earlier one returns by its codename, and an editor reads and deletes.

The stranger has four cores, 100 Mbit/s and any number of addresses. All along it buys seats, guesses at sign-ins, pings a gateway and stalls handshakes. Its tricks take turns with the whole link: sessions that are mute,
abandoned or closed at once; supplies of noise; one-byte messages; windows that never come in order; the longest messages and documents; and returns, over and over. The half-hours add a rush of new sessions, crumbs on reset streams,
empty documents, unused grants and replayed hellos, and have editors search for new tips.

`siege` has ten minutes, and three desks with no archive. `half-hour-small` has one `lanternpost-desk` on two cores, with a folder. Each had a quiet machine of eight cores, shared with the stranger and the network (f937ede).
`half-hour` has the guide's three desks of four cores and a bucket, on a busy machine of 32 (f6b07fc). In no run was anyone refused, or a tip lost.
Its purge left conversations listed. Today's purge [leaves none of 51,000](bugs/bug-465-purged-and-still-listed.md#the-purge-at-full-size), but the whole attack has not been run as far since. [Later runs](bugs/bug-321-strangers-half-hour.md), on starved machines, missed the limit on replies by far, and did not reach the purge. In the last, editors and newcomers were turned away for some minutes.
During the attack, desks took each other for dead at least three times.

| | `siege` | `half-hour-small` | `half-hour` | limit |
| --- | --- | --- | --- | --- |
| honest reply wait, p99 | 2.11 s | 2.51 s | 2.31 s | 3 s |
| the same in the worst trick | 2.24 s | **3.34 s** | **3.52 s** | |
| an answered source's document of 200 KB, longest | | 9 s | 8 s | |
| a return by codename, longest | 18 s | 34 s | 29 s | |
| its next message, and its document, longest | | 33 s, 85 s | 21 s, 45 s | |
| a new source, until its tip is saved: median, longest | 8.3 s, 21 s | 9.6 s, 41 s | 8.8 s, 30 s | 60 s |
| the median before the attack, and a minute after it | | 6.2 s, 6.0 s | 6.0 s, 5.8 s | |
| its document, longest | 15 s | 86 s | 105 s | |
| searches that found the tip, and that said they were behind | | 102, 1 | 77, 9 | all |
| most sessions, and most work | 55,634; 21 bits | 37,591 of 45,000; 25 bits | 50,085 of 60,000; 25 bits | |
| one desk's memory | 1,584 MiB | 2,571 MiB | 2,139 MiB; 3,488 in the purge | |
| left after one purge | 0 | 0 | **7,110, a miss** | 0 |

**What a stranger can still do:**

- **Make newcomers work.** At 25 bits a core takes 3 s on average, and a slow phone many times that.
- **Take every seat in the end.** Eight cores need about an hour on a two-core desk, and special hardware far less. If it keeps those sessions talking, newcomers are refused until the operator
  [purges](../docs/desk.md) them. Returns still get in. With `admit` under 4,000 it costs nothing.
- **Fill the archive,** at the speed of its link. Nothing rations a bucket. If the spool or its disk fills, unanswered sources' documents wait, even after a return, until there is [room](../docs/desk.md).
- **Delay an unanswered source's upload,** by claiming grants that it never uses. One that has just opened or returned waits 30 s a turn, and any other may wait out the attack.
- **Get an editor to answer it.** That conversation can then use the reserve, until it is marked as spam.
- **Bury real tips** among its own. A purge cannot tell them apart, and sets both aside.
- **Outshout the network.** A gateway limits each link, and does not protect the relays or the intake from what it has time to pass on.

## Smaller attacks by sources

`flood` sends 1,800 hellos a second at one desk, with a core's worth of hashes, and follows none up. `budgets` sets a thousand hostile sources on three nodes of a small service, with 16 MiB of memory and a spool of 256 MiB each.
These figures are from 6dc7c98, before the present defence. Only the short forms have been run since, and they hold.

| attack | what is counted | attacker | control |
| --- | --- | --- | --- |
| `flood` | seats held after 75 s, of 100,000 | 6,400 | 58,300, with no proof of work |
| | a real source's longest wait to get in | 2.0 s | |
| `budgets` | honest reply wait, p99 (1.92 s when calm) | 1.94 s | 2.81 s, when the intake stops 2 ms for each packet |
| | streams' bytes in memory, three nodes | 64 MiB | 459 MiB, with no budget |
| | one node's spool | 174 MiB | 520 MiB, with no cap |
| | one session's stock | 64 blocks | 439, when a capacity could be 4,096 |

A new flood can hold every seat of a small service for the 15 s that it takes to tell it from a busy day. Real sources then wait, and are refused only after a minute.
A service that gives its sessions no standing has no ration and no reserve. And one that answers a short request with a long chat reply must limit that itself.
