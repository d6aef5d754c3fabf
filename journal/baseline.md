# The baseline

Commit **6a6df65**. Every reply is two plain copies on two blocks, with numbered
supplies, a snapshot on every reply, refills that start early, and probes that carry their own blocks.
It has no tail code, no erasure code, no redundancy that follows the loss, and no anticipation of demand.

**It was not written first.** The model in the starting design had already shown where the plain form ends,
so the core was written once, and the baseline was cut from it by taking those four things out; c1b00e0 put
them back. It therefore has the same packets, store, lab and CPU work as what it is compared with, and the
comparison measures the protocol alone.

It keeps one later idea, the revocation of blocks whose relays have died. Without that, 2 of the simulation's
2,000 seeds stalled for more than six minutes, and a baseline must keep the promises.

| with one intake node and 16 blocks | machines | p50 | p99 | starved | blocks a message | promises |
| --- | --- | --- | --- | --- | --- | --- |
| `sixteen` | 4 of 8 cores | 2.23 s | 21.1 s | | 2.46 | all held |
| `newsday` | 195 small ones | 2.22 s | 17.2 s | 17% | 2.47 | all held |

One run each; the model had said about 20 s. In `sixteen` the machines were short of CPU in the warm-up, and a
third of the sessions opened too late to get traffic. [runs](runs.md) has the runs
beside the present design.

    git checkout 6a6df65 && make build
    bin/wick lab run scenarios/newsday.toml --out out/b --set network.intake=1 --set sessions.capacity=16
