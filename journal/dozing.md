# Dozing

## The problem

An idle session sent a packet every ten seconds: 38 MB a day, and some 40 cores for a million. But a first reply needs only blocks at the intake and an open link. The quiet rate buys it nothing, and is there as cover.
So a crowd that is thirty times `newsday`'s can send a thirtieth each. That is `quiet_slot`: in the network's file, under the signatures, and off by default. With it off no transcript changed, and no file or signature did.

## The design

Dozing is one more level of the pacer, below the quiet one, so it is entered by the same lingering as any other (`cloak/pacer.go`). The session asks for it (`session/doze.go`), by one rule for readers and sources.

| choice | why |
| --- | --- |
| It dozes off only with a full stock, and wakes only below a quarter. | A fault thins every stock at once. With half of a layer lost, a dozer sends 0.11 packets before its next reply, where a quiet source sends 3.3. The price is below. |
| Blocks that are only doubted, since a gateway is away, still count. | Otherwise a tenth of the gateways would wake everyone. |
| A supply that is lost does not wake it. | Four in ten go unconfirmed, and each would cost a spell at the quiet rate. They count as probes, so a knock follows five of them. |
| Knocks go before probes, but never twice running. | A probe is due in nearly every slot, so a knock that waited for cover would hardly ever go. Keys would not change, and a lost session would not be noticed. |
| If its slots have not replaced an epoch's blocks, it wakes 4 to 11 minutes before they expire. | The time is spread, and is a share of the epoch, so any `key_lifetime` works. |
| Lone pings wait six minutes, for dozers only, and never on a WebSocket. | Proxies drop an idle WebSocket, and each new link costs a whole stock. |
| TCP's keep-alive is six minutes on all sources' links of such a network. | A gateway cannot know who dozes. It changes nothing for the others, whose pings come every 30 s. |

**Wrong guesses.** That a dry snapshot should wake it: after two gateways of twelve left, a snapshot of the doubted stock looked dry, and 10 of 50 woke in three minutes.
And that the port could be told at the start of a pass: a dozer's next pass is minutes away, so it pinged as ever. Only the test on real nodes showed that.

## Results

In the simulation, at `newsday`'s loss. The day has each relay restarting once, and is the mean of 80 half days.

| an idle day | off | five minutes |
| --- | --- | --- |
| packets up | 8,684 | 299 |
| replies on stocked blocks | 258 | 195 |
| blocks made | 21,500 | 3,270 |

| the first reply, 5 to 60 s after losing; 1,000 seeds | off: p50, p99 | five minutes |
| --- | --- | --- |
| nothing | 0.80, 2.25 s | 0.81, 2.48 |
| a fifth of a layer | 0.78, 2.09 | 0.79, 2.29 |
| half of a layer | 0.79, 2.36 | 0.84, 2.86 |
| nine tenths, which wakes it | 0.80, 2.55 | 0.79, 2.39 |
| one of its gateways | 0.94, 4.57 | 0.92, 4.50 |

    go test ./internal/protocol/session -run 'DozerGets|SendsLittle' -v -seeds 40000 -idle 15m

| seconds from recovery to delivery; 300 seeds | p50 | p99 | p99 with it off |
| --- | --- | --- | --- |
| the four faults that a source is told of | 1.8 to 2.8 | 3.6 to 6.6 | 3.5 to 6.2 |
| untold: replies vanished | 5.6 | 1,040 | 45 |
| untold: everything vanished both ways | 6.1 | 1,730 | 145 |
| untold: the intake lost its blocks | 298 | 1,970 | 192 |

So the first reply is as quick at the median, and its p99 was up to a fifth longer in three rows of five. Ten samples make each p99, so that may be partly chance.

**On real nodes,** in virtual time and with no loss, four readers and four sources used **2.18 MB a day** each, over two idle hours (`go test . -run DozersLinks -v -doze 2h`).
That counts TLS and the beacons, but not TCP's headers, which by arithmetic add a tenth or more, nor the views that restarting relays bring. So 2.5 MB is near, and not shown. A WebSocket's pings were not measured either.

**`readers`,** in its short form, guessed with an AUC of 0.55 at best among eight scenes and their sum, against a limit of 0.6 and a control of 1. The long form has not been run with dozing.

**A bug that the first tests missed.** A source that may have missed a farewell stayed awake until it heard its service. But nothing answers a full stock, so two minutes without the service kept the whole crowd awake until the next renewal. It now dozes, and knocks within its next slots.

## `crowd-dozing`, on two cores

    wick-lab run scenarios/crowd-dozing.toml --out DIR --scale 0.003 --set 'network.relays=[3,50,3]' \
        --set network.gateways=12 --set network.intake=3 --set 'warmup="160s"'

That is 120 sources and 2,880 readers, with the scenario's faults. One run each; the second has `quiet_slot` at 10 s.

| | dozing | off |
| --- | --- | --- |
| packets from sources and readers | 6,376 | 57,325 |
| reply p99, of 233 | 1.82 s | 1.92 |
| cores: relays, gateways, the intake | 0.21, 0.11, 0.37 | 0.24, 0.12, 0.39 |
| sources' and readers' cores | 0.06 | 0.14 |

Both met every limit. Nearly all of the cores are the fixed cost of 79 processes, so they say little of a million.
Two earlier runs kept every promise, and missed the limits on readers, of whom a third opened late: 4,800 in a warm-up of 100 s filled both cores, and in the other a build shared them.

These are modelled, from some 5 µs a second for a dozer, 6 to 10 ms of the network for an opening and 10 to 15 of its own, and 51 KB at the gateways.

| | a quarter | the whole |
| --- | --- | --- |
| openings a second in the warm-up | 625 | 2,500 |
| their cores, the lab's included | 10 to 16 | 40 to 63 |
| the network's cores afterwards, before faults | about 5 | about 13 |
| gateways' memory; links | 13 GB; 500,000 | 51 GB; 2 million |

The lab's readers need at least as much memory again. So a quarter fits one machine of 32 cores and 64 GiB, with `--scale 0.25 --set network.intake=3`. The whole is bound by its warm-up and its memory, and needs about three such machines.

**The question that only more machines can answer:** when a view changes in the surge, and every gateway must tell 16,000 links at once while a dead one's 16,000 dial again, do a million dozers keep the p99 under 2.3 s on 20 cores?
Dozing does not thin that work, which grows with the links. A quarter has a quarter of the links at each gateway, and one cell. [A million sessions](a-million.md) has the answer.

## An opening was not halved

All that a session sends from its start until it dozes, with a greeting and its answer; 1,000 seeds (`go test ./internal/protocol/session -run '^$' -bench AnOpeningsCost -benchtime 1000x`). Each row is one change of one line, by itself.

| | packets at 10% a hop | cover among them | replies | p99 at 10% | at 20% |
| --- | --- | --- | --- | --- | --- |
| as it is | 44.6 | 21.4 | 19.4 | 6.4 s | 12.2 s |
| rounds of four hellos or confirmations, for seven | 43.7 | 22.8 | 19.4 | **9.4** | **19.1** |
| all of a round races | 46.7 | 23.5 | 19.4 | 6.1 | 11.5 |
| no step up for a stock that has a quarter | 43.9 | 20.9 | 19.3 | 6.4 | 12.2 |
| no lingering at the talking rate, which is less cover | 33.8 | 10.7 | 19.4 | 6.3 | 12.1 |

**Wrong guess: that the copies were the cost.** A source sends two packets a second from its first hello until some five seconds after its last acknowledgement, so a copy that is saved becomes cover, and the opening gets longer.
Even giving up the lingering saves only a quarter of the packets, and cover is not for sale. None of these was kept. Half would take a handshake of one round trip, whose first packets carry the greeting: a new protocol, and one whose first bytes have no forward secrecy.
