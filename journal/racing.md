# A source's copies race too

**The problem.** An editor's reply took 1.8 s at p99, and the source's answer 5.5. Its five copies left at two a second, so the last of them was 2.5 s late before it met a hold.
Opening took three such round trips.

| in the simulated `newsday` | before (f1c4ae7) | after |
| --- | --- | --- |
| a source's message, p99 | 5.56 s | 2.29 s |
| from dialling until the first words are saved, p99 | 26.9 s | 6.3 s |
| commits for an opening | 11.3 | 4.1 |
| in a session's first 45 s: blocks made, probes included | 131 | 132 |
| and packets, cover included | 35 | 38 |
| all sources' packets a second | 7,960 | 8,980 |

So an opening is far cheaper for the store, and no cheaper in packets or blocks. Filling a stock of 64 through a third of loss, with twelve blocks spent on the way, takes 116 at least.

## Messages

Seven copies now leave at 12 a second. The source then lingers there for a quarter of a second, and after that at 2 a second as long as ever, so a message has more cover than it had.

**Wrong guess: that the rate was too low.** At 8 a second p99 was 2.82 s, and at 12 it was 2.74. The arithmetic said 2.3. The tail was sources whose last supply had lost its receipt: after 14 s they took the
service for absent, and held even a new message to 2 a second. We did not try 8 again after mending that.

## Opening

Both steps race, and the welcome and the first receipt get a message's six copies. One welcome answers all copies of a hello, and their blocks wait in memory for the next commit.

The tip line's greeting rides with the second step, which saves a round trip. It could not ride in the hello, which is under the service's long-term key alone. An opening can be forgotten and made again, and the
source cannot tell that from a session that was opened, served and ended. So early bytes may be seen twice, as in TLS, and an application has to ask for them (`HandleEarly`).

Racing all seven packets of each step, with every top-up at the talking rate, made 45 to 47 packets. Only the first four race now, and the rest go in the lingering that follows anyway.

## What it costs

A watcher of the link sees a message's start more sharply. Default pacing already showed it that. A hostile service can keep a source at 15 packets a second, for 8.6 before, by lying about its stock; its budget of blocks is unchanged.
