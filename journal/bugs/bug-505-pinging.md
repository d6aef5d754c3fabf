# 505: pinging finds a source on the default pacing

Open in part.

**How it showed.** `volleys` named 20 of 24 default sources at 2 Mbit/s down. At 20 an upload or an hour's patience shortens the list: see [the threat model](../../docs/threat-model.md#pinging).

**Cause.** Any load on a link delays a ping, and the service can change a default source's load when it likes. On a slow link even the steady load of constant pacing shows in a minute, so no pacing can mend that.

## The default stays

Two candidates were measured beside today's pacing, at d3680e4e. *Constant* is that pacing as it is now, with no beat. *Calm* is the stepped pacing with no step that the service can cause: its way down is padded, and its way up stays at the
talking rate unless the source's own bytes need more. It was built only far enough to measure, and is not in the tree.

Each cell has how many of 24 sources were named among 200 addresses, and their mean rank as an AUC. Luck names one in 200, and moves a rank by 0.06. `patient` and `beat` ran for 40 minutes. `volleys` and `upload` are four shots and one document, and ran once.

| attack | Mbit/s down | today's | constant | calm |
| --- | --- | --- | --- | --- |
| `volleys`, by a full link | 2 | **6, 0.89** | 1, 0.92 | 1, 0.78 |
| | 20 | 0, 0.38 | 0, 0.46 | 0, 0.54 |
| | 100 | 0, 0.46 | 0, 0.53 | 0, 0.55 |
| `volleys`, by a faint delay | 2 | **12, 0.95** | 0, 0.56 | 0, 0.52 |
| | 20 | 0, 0.49 | 0, 0.46 | 1, 0.58 |
| | 100 | 1, 0.57 | 1, 0.44 | 0, 0.54 |
| `upload`, by a full link | 2 | 2, 0.69 | 0, 0.18 | 1, 0.53 |
| | 20 | 1, 0.62 | 0, 0.61 | 0, 0.71 |
| | 100 | 0, 0.47 | 0, 0.42 | 0, 0.52 |
| `upload`, by a faint delay | 2 | 1, 0.70 | 0, 0.49 | 1, 0.49 |
| | 20 | **4, 0.94** | 0, 0.50 | **4, 0.98** |
| | 100 | 0, 0.45 | 0, 0.49 | 0, 0.47 |
| `patient` | 2 | **24, 1.00** | 1, 0.44 | 0, 0.50 |
| | 20 | 0, 0.64 | 0, 0.47 | 0, 0.49 |
| | 100 | 0, 0.44 | 0, 0.45 | 0, 0.50 |
| `beat`, by a beat | 2 | 0, 0.58 | **15, 1.00** | 2, 0.79 |
| | 20 | 0, 0.42 | 0, 0.66 | 0, 0.40 |
| | 100 | 0, 0.54 | 0, 0.57 | 0, 0.46 |
| `beat`, by a steady load | 2 | 0, 0.53 | **24, 1.00** | **24, 1.00** |
| | 20 | 0, 0.52 | **5, 0.90** | **2, 0.83** |
| | 100 | 0, 0.47 | 0, 0.58 | 0, 0.43 |

**Each candidate closes attacks, and opens one.** Both stop the volleys and the patient attacker, and constant hides an upload. But both are then found by their steady load, with no act of the service's, where an idle source of today's is not.
At 20 Mbit/s, where nobody is asked first, constant had as many named by that as today's had by an upload. So neither becomes the default, and the choice stays the source's. Its screen had said that constant pacing makes the test harder, and now says what it hides and what it shows.

That attack is granted each address's exact idle delay, which a real line would not give; we had no real lines to show that on. It also says only that an address runs Wick.
The controls were named as they should be in `patient` and `beat` at 2 and 20 Mbit/s (7 or 8 of 8, by patience or a beat). In `volleys` and `upload` 0 to 5 were, and at 100 Mbit/s at most 2, so those cells prove less.
The machine had a load of 100 to 300, and the attacks a high priority. Uploads felt it: today's added 925 µs to a ping at 20 Mbit/s, against 256 on a quiet machine. A constant source's document was 100 KB, which takes about as long as the others' 5 MB.

Slower uploads and smaller pieces were [tried later](../pinging.md#slower-uploads-and-smaller-pieces). They shrink the leak, and none closes it.

## On a slow link, nothing opens until the source agrees

Before a source sends the service anything, it times three pings to a gateway, and then up to three more, each behind three packets. If those always add over 40 ms, which is 2.8 Mbit/s up,
it has no mailboxes and sends no packet, and the screens say why. The person may go on: a button, `/anyway`, or `--slow-link`. A pipe is not asked, and ends with an error.

- **The trial is 13 KB,** which fits TCP's first window. A longer one would be more exact, but would fill the link just before a session opens, and so be a new thing for pings to find.
- **Through a proxy** it times the whole way. That is never faster than the source's own link, so a slow Tor circuit asks needlessly, and the screen says that it may be so.
- **A gateway at a loopback or private address is not timed.** No access link lies on that way. So a starved machine cannot make the other tests ask.
- **Cost:** four to six round trips to a gateway, once for each session that is dialled. The library does it only if asked (`Config.SlowLink`).

| sources that were asked, of 40, on shaped links of | 0.5 Mbit/s up | 2 | 5 | 25 |
| --- | --- | --- | --- | --- |
| the first try | 10 | 9 | 3 | 1 |
| as it is | 40 | 38 | 0 | 0 |

Half were constant, and half came by WebSocket. The first try sent the packets and the ping in one write, which the shaper let through whole, and it let default sources' packets trickle, which looked slow.

Tests: `TestNothingIsSentOverASlowLinkUntilThePersonAgrees`, `TestOnASlowLinkNothingOpensUntilTheSourceAgrees`, `TestOnlyAPersonCanAgreeToASlowLink`.

**Attacked** with the real program, over an emulated link. It found [282](bug-282-a-script-told-to-start-again.md), [466](bug-466-a-held-source-and-dead-links.md) and [515](bug-515-padding-before-consent.md).
With up to 30 ms of jitter each way, 7 of 8 were asked at 2 Mbit/s up, and none of 8 at 10. With 50 ms, all 8 were at 1.

**A fast link can be asked needlessly.** BBR spreads TCP's first window over part of a round trip. At 25 Mbit/s up and 240 ms it had 4 of 4 asked, where Reno had none; at 80 ms it had none of 2.
To allow for the distance would let slow links through, so the screen now says that it may be so. The page for browsers had left out that sentence, and with it the word on Tor.

**What it misses.** A shaper that lets 13 KB through at full speed, a link that is slow only on the way down, and a move to another link while a session is open. A gateway can also make a slow link look fast, by delaying the first three pings.
A source who agrees is found as before: `TestPingingFindsNoDefaultSourceOnASlowLink`, which is marked.

**Found by** the outside review of 2100203, where it looked at the source's side and the project's own admissions.
