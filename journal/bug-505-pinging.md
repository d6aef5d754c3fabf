# 505: pinging finds a source on the default pacing

Open in part.

**How it showed.** `volleys` named 20 of 24 default sources at 2 Mbit/s down. At 20 an upload or an hour's patience shortens the list: see [the threat model](../docs/threat-model.md#pinging).

**Cause.** Any load on a link delays a ping, and the service can change a default source's load when it likes. On a slow link even the steady load of constant pacing shows in a minute, so no pacing can mend that.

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
