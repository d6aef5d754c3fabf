# A seventh look: the real programs, attacked from outside

Testers took the core, the clients and the operator's tools at 31deb4c7, with every node as its own process. Others then attacked each fix, and the fixes of what they found. Each [bug's entry](README.md#bugs) says who found it.

## The check at 31deb4c7

| | runs | held | the rest |
| --- | --- | --- | --- |
| the record, in all 13 shapes, seeds 21000 to 21024 | 25 | 20 | 21014 is [234](README.md#bugs), 21009 is 318, and 21003 was the judge's, 092. 21017 and 21019 used the earlier record, which never runs `take-over`. |
| the check, six with the harder storms | 24 | 22 | 30012 is 426, and 21145 is 230. |

With that tester's own loads, 22 of the 90 promises were broken, 54 held at least in part, and 14 were not tested: P9, P41, P45, P68, P70 to P72, P80 to P85, and P88.

The records found few of the bugs. Most came from reading the code behind a promise, and then trying the likeliest way to break it. Many of the later ones were made by a fix: see 144, 162, 196, 226, 241, 295, 427, 435 and 436.

## The check at deab04d2

Of 21 runs on fresh seeds and two old ones, at a load of up to 385, 17 held. Seed 24006 is 246, mended since, and 30012 is 426 again. Seeds 24007 and 24009 used the earlier record, which never runs `take-over`; this one's held in both shapes.

## What the fixes cost

A quarter of `newsday`, with the default pacing, on 32 cores that ran nothing else. The two took turns, three times each. Every promise held in all six.

    bin/wick-lab run scenarios/newsday.toml --scale 0.25 --set warmup=40s --set duration=70s --set drain=40s --out out/cost

| | 28f773c | bf05ddbe |
| --- | --- | --- |
| reply p50, s | 0.84, 0.84, 0.84 | 0.88, 0.87, 0.85 |
| reply p99, s | 1.95, 1.92, 1.90 | 1.92, 2.00, 1.92 |
| a source's message, p99, s | 2.33, 2.36, 2.28 | 2.27, 2.36, 2.24 |
| an editor's request, p99, ms | 104, 96, 96 | 99, 103, 98 |
| blocks a message | 6.44, 6.44, 6.45 | 6.38, 6.43, 6.52 |
| the intake's cores | 0.73, 0.71, 0.70 | 0.70, 0.73, 0.67 |
| the intake's memory, MiB | 356, 356, 354 | 371, 373, 369 |

So the median reply is about 25 ms later, and the intake takes 4% more memory. Nothing else moved by more than it does from run to run. Both miss the full scenario's limit of six blocks a message, at this length.
