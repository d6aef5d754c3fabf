# How quick the page is

The targets, with Chromium slowed four times and 10% loss a hop: open within 20 s of loading, a reply p99 of 2.5 s, and 100 MB at 150 KiB/s.
**Replies and the upload meet theirs, narrowly in the worse run. The opening did not, until [one stretch](#one-stretch) brought it to the edge, and [a quicker one](#a-quicker-stretch-to-the-same-bytes) within it.** `lanternpost/browsertest/bench.js` made these figures, with `newsday`'s delays, one
source, and the page served from the same machine, so with no time for the download. The machine's 32 cores were shared, and that shows.

| commit | load average | worker slowed | opening, with no pause to read | 200 replies: p50, p99 | 100 MB | tab's memory | page's longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7dfa253 | about 50 | not | 5.9 to 7.1 s | | | | |
| 7dfa253 | about 110 | 6.1 to 6.3 times | 37 to 43 s | | | | |
| 4e53602 | 50 to 150 | 4.2 and 4.7 times | 24 to 31 s | 0.95, 1.80 s | 214 KiB/s | 107 to 431 MiB | 123 ms |
| e0e9e8d | 280 to 490 | 4.1 and 4.7 times | 29 to 34 s | 1.08, 2.44 s | 150 KiB/s | 102 to 331 MiB | 378 ms |

The upload's speed includes sealing and copying it, 34 and 51 s, but not the search for hidden details before that, 14 and 23 s. The download is 4.87 MB.

**DevTools' throttle does not reach workers.** It made the page 4.0 times slower and the worker 1.0, and all our work is in the worker. So the benchmark stops and starts the whole browser.
Running it a quarter of the time made it six times slower, so the share is found by trying.

**The opening is Argon2id.** A stretch takes 2.0 s under WebAssembly, against 0.65 natively, and a new conversation needs two: one salted with the address, and one for the file that hides the address.
Compiler flags changed nothing. We would not weaken it, or write our own. What we did:

- Both start when the codename is drawn. With 20 s for noting it, the page's own share of the last row's opening is 11 to 12 s. A return by codename on a new device gains nothing from this.
- They run side by side where the device says that it has the memory, and otherwise the second runs while the session opens.
- The settings keep the secret, so unlocking takes one.

Argon2id with WebAssembly's vector instructions should be the next step, if one can be built reproducibly from source.

**The upload is bound by the processor:** 1.5 s of it for each MB, unslowed. A third is X25519, whose 64-bit products WebAssembly must build from halves, and a tenth the erasure code.

**The document is not held in memory, but its window is,** several times over. Sending 150 MB, the tab's memory stopped growing a third of the way through, at about 430 MiB.
Collecting at 25% growth, not 100%, made that 320, at the same speed.

**Replies waited 300 ms for nothing.** The thread slept after every change, to space out an upload's progress. Now it does so only during one.

**Tabs out of sight.** With constant pacing, Chromium ran the hidden page's own timer 56 times of 1,600 in 400 s, and the worker sent 1,600 packets, 246 to 254 ms apart (p1 to p99).
Firefox, in 200 s: 199 of 800, and 800 packets, 243 to 256 ms apart.

**A hang, and a wrong guess.** Firefox once stood at "Reaching the newsroom" for good. Go hears no events until every goroutine waits, so we guessed that a slow source was going from pass to pass.
But slowed 26 times it still opened. In 67 more openings on a busy machine it hung 4 times, with the worker asleep and deaf even to its own script. That worker started the ones that stretch.
With the page starting them, 85 openings all ended. We kept the yield in each pass: nothing we ran needed it, but one pass that asks for the next at once would, in a browser, never be told why it should stop.

## One stretch

The second stretch existed only because the secret is salted with the address, which the folder hides. We weighed three ways to be rid of it.

- **One salt for everyone,** and both keys derived from that. One guess could then be tried against every newsroom's sources at once. That is weaker.
- **The address under a cheap key,** or gateways drawn from the bare codename so as to dial during the stretch. Newsrooms and gateways are few, so either is a quick test of a guess. That is far weaker.
- **Ask for the link at unlocking,** and derive the settings' key from the secret, with HKDF and the file's own salt. A browser has the link in its address bar. We chose this for the page.
  The program keeps its second stretch, which takes 0.65 s, where typing the link takes a minute.

**An attacker's cost is no lower.** A guess still costs one Argon2id of 256 MiB and three passes. It never cost two: the session's log, which lies beside the settings, was always under a key from the secret alone.
So whoever had the folder and could name the newsroom already tested a guess with one stretch, and against all of that newsroom's folders and conversations at once. Whoever cannot name it now pays once for each newsroom, where the settings
used to let them pay once.

With no pause to read, on the shared machine, and the runs overlapping in time:

| | load average | worker slowed | openings, in seconds | within 20 s |
| --- | --- | --- | --- | --- |
| two stretches, 6dc7c98 | 26 to 66 | 4.4 times | 23.9, 27.1, 27.3, 27.6, 29.2, 30.3 | 0 of 6 |
| one, f160bd2 | 12 to 26 | 4.3 | 17.8, 19.5, 20.9, 21.2, 21.5, 23.9 | 2 of 6 |
| one | about 25 | 3.8 | 14.6, 17.5, 18.6 | 3 of 3 |
| one | 27 to 66 | 3.4 | 15.4, 16.4, 17.6, 17.6, 18.4, 18.6, 19.9, 19.9, 20.5, 21.9 | 8 of 10 |

**So 20 s is about the median, and not a bound.** In the third row loading took 2.5 s, the stretch 10, and the network 3 to 6. A person who takes ten seconds to note the codename waits only for the network. A return on a new device waits for all of it.

## A quicker stretch, to the same bytes

The benchmark now notes when the stretch ends. Slowed 4.4 times, loading took 3 to 5 s, the stretch 11 to 15, and the network 5 to 7. The three cannot overlap: the secret chooses the gateways.

- **The lanes side by side** need memory shared between workers, and so headers that a static host may not send. Not built.
- **Somebody's compiled Argon2id,** with vector instructions, would be a binary that we do not build. Not tried.
- **Draw the codename as the page loads.** That helps only a benchmark that presses *Begin* at once. Not built.
- **Our own, in Go,** which we had refused to write. We chose this, for WebAssembly alone. Argon2id has no choices to get subtly wrong: its bytes are the library's or they are not,
  and a test compares them, under WebAssembly too. The costs are unchanged, so no attacker gains. It is 177 lines.
- **Start its worker along with the page's.** Go's start takes 0.3 s of the processor unslowed, and came after *Begin*. We did this too.

The library loses its time in loops of one word, each turn of which goes through a jump table, and in sixteen values that do not fit Go's sixteen registers.
In Node, at a load average of about 85, a stretch took this much of the processor, in user and system seconds:

| | three runs |
| --- | --- |
| the library | 3.14, 3.38, 3.31 |
| eight words a turn, and four values at a time | 2.18, 2.09, 2.19 |
| the same, with whole blocks copied | 2.29, 2.10, 2.09 |
| the same, asking for all of a block's cache lines at once | 2.22, 2.05, 2.11 |

We had guessed at two and a half times as fast. But the mixing was soon only a fifth of the time, and the rest seems to be waiting for memory. The last two rows gain nothing, so we kept the plain one.

Old and new pages then took turns in one run, on 18 shared cores, with no pause to read:

| load average | worker slowed | 2100203 | now |
| --- | --- | --- | --- |
| 58 to 89 | 4.4 times | 26.6, 22.6, 19.6, 19.7 s | **18.1, 14.1, 15.4, 17.4, 14.5 s** |
| falling from 500 to 195 | 3.0, measured at the peak, and so not to be trusted | 39.2, 17.1, 15.6, 13.0 | 50.0, 21.6, 12.4, 12.7 |
| about 100, before the worker started early | 4.3 | | 21.6, 22.7, 23.0 |

In the first row the stretch fell from 11 to 15 s to 5 to 7. A machine that is five or more times oversubscribed still misses.
