# 2630 and 2631: two leaks in recovery

Both were found in the attacks' simulation, with the real state machines, and neither is mended.

    go test -tags slowbugs ./internal/lab/attack -run 'CannotTellWhose|AnOutageDuring' -v

## 2630: a renewal shows whose two gateways left the view

A source with no gateway in the view counts as cut off, and renews its stock as soon as one is back. Other quiet sources do nothing about so short an absence. The service need only read its supplies.

Broken links always did this, and the threat model did not say so. Since f081240c an eviction is enough, and [sound gateways do get evicted](../a-burst-on-a-thinned-stock.md#a-whole-layer-and-then-the-gateways-2421) (2422).
Each AUC is for 400 idle sessions, of which half had both gateways among those that left. The last column has the call of `Reconnected` taken out, as the program was while its links stayed up.

| of twelve gateways | now | with no renewal |
| --- | --- | --- |
| two leave for 2 s | 1 | 0.52 |
| two for 8 s | 0.99 | 0.68 |
| four for 8 s | 0.99 | 0.59 |
| seven for 8 s | 0.99 | 0.74 |

**Why it is left.** The renewal mends a stall of 105 s (2421). A service that fires old blocks already names one failed gateway, at 0.97, so what is new is that an honest one's records do.
It would be hidden if every quiet source renewed alike whenever two gateways had been away together. That costs a whole crowd's stocks each time, and was not tried.

## 2631: an outage tells a reader's opening from a source's

A layer passes nothing from 3 s after the first hello until 33 s. In the ten seconds in which it returns, a source gets 5.6 replies and a reader 2.4. The reader then sends more, for longer.

| 400 sessions, for 120 s | AUC |
| --- | --- |
| 5bf3af76 | 0.64 |
| now, if no view shows the outage | 0.68 |
| now | 0.72, and 0.79 to 0.82 with 800 sessions for 200 s |

**The likely cause.** A reader's stock counts stand-ins, and at most 24 of its blocks are real. The first rounds spend those, so the half that is kept for the outage's end cannot be sent.
Keeping 64, and carrying 12 in a packet for 8, brought the second row to 0.54 and the third only to 0.68. So that is not all of it.

A loss that only the loops show does the same to a session that renews its stock. With one layer dropping 40%, after a cut of 30 s, two runs gave 0.65 and 0.57, and one with no loops 0.53. The `readers` attack has neither loops nor an outage.
