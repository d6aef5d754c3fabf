# 503 to 506: four ways to learn where a source is, still open

No fix was tried here. Each was run again, once, on a busy machine, and has a test that `make known-bugs` runs.

| | what | measured | test |
| --- | --- | --- | --- |
| 503 | The service pings at random moments, and finds a `constant` source by its beat. | 3 of 8 among 200 after a minute, and 8 of 8 after five, at 20 Mbit/s | `TestAServiceCannotFindAConstantSourceByItsBeat` |
| 504 | A flood of replies shakes a `constant` source's clock. | one packet in ten was 20 ms late, where it had been 3 | `TestANewsroomCannotShakeAConstantSourcesClock` |
| 505 | Pinging finds a source on the default pacing. | 20 of 24 at 2 Mbit/s, by `volleys` | `TestPingingFindsNoDefaultSourceOnASlowLink` |
| 506 | The service names a source's gateways. | all, by `timing` and by `casting-vote`; `flicker` was not run again | `TestAServiceCannotNameASourcesGateways` |

**What is left to try.** For 503, packets in pieces at random times, and pulls answered at random. For 504, bounded work for each reply, or a clock in a process of its own.
For 505, constant pacing with no beat as the default, and no opening on a slow link without consent. For 506, an era that only grows, and writing to sources only at the start of a tick.
