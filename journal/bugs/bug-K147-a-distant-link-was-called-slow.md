# K147: a fast link that was distant, and used BBR, was called too slow

**Found by** the attack on [505's fix](bug-505-pinging.md).

**How it showed.** At a round trip of 300 ms, with no limit on its speed, a script failed without `--slow-link`.

**Cause.** BBR spreads its first window over a third of a round trip, and the trial's three packets are that window. More flights of the same size hardly raise its pace.

**Fix.** If two trials have failed, the second by no more than pacing could explain, up to 24 packets go before the third. The limit is still 40 ms, and there are still three trials, so a slow link has no better chance.

**Test.** `TestADistantLinkIsJudgedByItsSpeedAlone`, with 0.5 to 25 Mbit/s at 150 to 500 ms.

**Cost.** Such a source sends up to 110 KB more to a gateway before its session opens, as does a slow link that is distant. That is under a second of an upload, and pings could see it as they see one.
A link that passes either of the first two trials sends what it did. A Tor circuit that is itself slow is still asked, and so may be a link with BBR at over 500 ms.

**What lost.** Allowing for the distance lets slow links through. A warm-up of 32 packets overran the link's backlog, so it was dialled again for ever.
