# One simulated world, and one starter of processes

**The problem.** The session's tests and the attacks each had a virtual clock, a network and a driver. The attacks' had
fallen behind: it knew nothing of keys, stubs or the service's nodes. A dozen places started long-lived processes, and in
only some did a child die with its parent.

## The world (3a03e7e)

`internal/rigs/sim` is the tests' world, moved out. The attacks' was dropped, since the tests have fixed seeds and transcripts,
and the attacks have only figures with noise.

The session's tests look inside their package, so `sim` cannot import it.

| option | why not, or why |
| --- | --- |
| move the tests out of the package | dozens of places read a session's keys, pacer or stock, and each would need an accessor |
| put the world in package `session` | the source's program would ship it |
| `sim` knows the ends as two interfaces | chosen. The price: each user still routes hellos and saves batches itself |

The tests' half of that is mostly checks of the promises, which had to stay apart anyway. The controls that speed up a
source's clock or even out its slots are now wrappers of that interface, and no longer branches in the driver.

**The tests draw what they drew.** Each world printed, at its end, its time, its counts, its number of blocks and its next
random number. All 13,914 lines were the same before and after. No transcript changed.

**The attacks draw other numbers.** Their five links of 20 to 40 ms each became one draw of 100 to 200 ms for all five,
which has the same mean. Every limit held and every control passed it: in the short forms with seeds 1 to 4, and in these
long ones.

| long form | before | after |
| --- | --- | --- |
| `hoard`: blocks in an hour; its control | 94,589; 3,464,180 | 94,591; 3,463,824 |
| `watcher`: AUC against constant pacing, with bursts | 0.489 | 0.479 |
| `watcher`: AUC during an upload; its control | 0.485; 0.903 | 0.510; 0.885 |
| `watcher`: p99 of reply wait, default pacing | 1.86 s | 1.86 s |
| `layers`, 40,000 sessions, one packet: bits left, seeds 1 and 2 | 9.93, 9.87 | 9.96, 9.89 |
| the same: names the source; its control | 0.015, 0.012; 0.97, 0.95 | 0.020, 0.020; 0.96, 0.96 |
| with five blocks a reply: names the source | 0.019, 0.025 | 0.006, 0.017 |
| `phase`: AUC by packets; its control | 0.502; 0.935 | 0.474; 0.941 |
| `outage`: AUC for idle sessions, killed, paused and silent | 0.488, 0.496, 0.558 | 0.493, 0.514, 0.569 |

The shares of `layers` rest on about ten hits each. The long form of `lossy` was not compared.

**What that found.** The long form of `hoard` no longer ran at all. Sessions had begun to change their keys every hour,
and the attacking service could not read on; the short forms end sooner. It follows the change now, and a test covers
two and a half hours. The figures for "before" are with that mend.

## The starter (272588d)

`internal/rigs/child` builds programs, and starts, pauses, kills, restarts and reaps them. On Linux every child now dies with its
parent, even a paused one. Commands that run to their end, such as `go list`, still use the standard library directly.
The check uses it too. A test holds the check to that one internal package, and keeps it out of the files of its judge.

## A wrong guess

We expected to delete many lines. The starter came out 10 lines shorter than what it replaced, and 73 longer with its
test. The world came out about 220 longer: what the two had in common was small, and a package needs names and
comments that a test file did without. The gain is one model to keep true.

The authorities' tests keep a clock of their own, of 20 lines. It orders simultaneous events differently, so a change would
redraw their fixed seeds.
