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
