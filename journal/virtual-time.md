# Tests in virtual time

**The problem.** The suite took 33 minutes and failed now and then. Over a thousand tests started a cell in real time, where a starved node counts as dead.
So few could run at once, and fifteen packages had lost the race detector, which starved them further ([steady-tests](steady-tests.md)).

**What was built.** `virtual.Test` runs a test in a bubble of `testing/synctest`, on a network in memory (`memnet`). etcd, TLS, Sphinx and the disk stay real.
The programs open sockets through `netio`, and a station gets its loop from `poller.NewLoop`. Those are the two things that a test swaps. No assertion changed.

| 32 threads, shared with other work | tests | wall | CPU |
| --- | --- | --- | --- |
| without the race detector | 1,007 | 114 s | 1,765 s |
| with it, at the lowest priority, under a load of 60 to 105 | 1,002, all passed | 329 s | 5,882 s |

## A process for each test

A channel or timer that is made in one bubble may not be used in another, and etcd and `net/http` keep some in globals. So `virtual.Test` runs the test again in a process
of its own, as `known.Bug` already did. That also lets the network be one global, and lets a frozen test die alone, with its stacks. We did not try bubbles that share a process.

Each process has one thread. The race detector goes by what orders two accesses, so it loses nothing. **A fault that needs two goroutines to interleave within a few instructions is less likely to show,**
and is left to the tests on real programs, `check` and `record`.

Memory's network takes 50 µs each way. With none, a cause and its effect would have one time, and a loop that tries again at once would never let the clock move.

## Locks that are held across a wait

A goroutine that waits for a `sync.Mutex` holds the clock still. If the lock's holder is asleep, the test is frozen. The first run froze 105 of 1,028 tests, 68 of them on `Newsroom.watching`.

Mending only those would have left the suite unsteady, since a lock freezes a test only when somebody asks for it at the wrong moment. So for one run, `go test -overlay` gave `sync.Mutex` and `sync.RWMutex` a field
for the virtual time of their locking, and had them print each caller that unlocked at a later one. That named every lock that is held across a wait, contended or not, and about half had frozen nothing yet.
They became `when.Mutex` and `when.RWMutex`, but for one on each packet's path, which now is released before its wait. Do the same again if tests begin to freeze now and then.

| option | why not |
| --- | --- |
| Keep an overlay that has the runtime count a wait for a mutex as durable. One line, and it unfroze every test that waited for a mutex | a plain `go test` would not have it, and it patches the runtime's internals |
| A limit of real time, to find a frozen test | a slow machine would set it off. The watchdog reads the goroutines' states instead |

The same run showed locks of `crypto/tls`, `net/http` and etcd that are held across waits. They are contended only if two goroutines read one connection, or if a test stalls etcd's disk. The five tests that do that stay in real time.

## What stays in real time

Tests of the kernel's own behaviour (the poller, backlogs, resets, terminals, files' dates), of other programs, and of `wicktest`, which users run in real time. So do the attacks and the lab.

## What the programs pay

`wick-lab bench`, on a quiet machine of 32 threads, 5bf3af76 and 2a002502 in turn. Microseconds to relay a packet:

| | before | after |
| --- | --- | --- |
| single runs | 56, 48, 43, 60, 47 | 67, 57, 45, 60, 60 |
| medians of five, on four cores | 56, 56, 56, 51, 54, 58 | 55, 53, 41, 46, 51, 57 |

The first row looked like a cost, so it was measured again with 30 runs a side. The difference then had the other sign. Both are noise. That bench has no desk in it: see [the full-size runs](full-size-level-7.md).

## Wrong guesses

- **That an interface costs nothing.** The first `netio` held one value with `Dial` and `Listen` (4baeed5e). The linker then kept every method of `net.Dialer`, and the listener, in the browser's program: 31 KB more to download, which broke its limit. Two function variables cost nothing.
- **That a skip is a skip.** `synctest.Test` reports a test that skipped as passed. The rig's own test of verdicts found that.
- **That everything that starts a cell is a test.** Two "tests" are the loaders of `wick-lab run --day`, and must have real sockets.
- **That the relays' ticks would dominate.** Idle relays were to sleep. In the profiles it is the relays' own probes, Argon2 and TLS handshakes, so nothing was built.

`TestALoneDiskThatGoesBad` failed once under load: a flipped bit in etcd's version was "harmless". By reading, etcd can miss the signal to store its version, and then does so four seconds later, and the test flipped a bit at offset 15 of a file that lacked the text.
It now waits for the version, and fails if it cannot find what it means to spoil. The failure was not reproduced.

## The lanes

`tests.mk` first gave half the cores to virtual time, a quarter to browsers and programs, and an eighth each to the attacks and the lab. These runs were on a virtual machine
whose host took 20 to 40% of its processor time.

| run | took | what failed, and why |
| --- | --- | --- |
| 33e59bd4, beside other work | 31 min | Six regressions of that hour's changes, all mended. Three simulated attacks ran under the race detector by mistake, and made their lane take 23 minutes |
| 31e05cb7, beside other work | stopped | Two browser tests waited for things that had changed. `siege` and three of the lab's runs were starved, on cores that they shared. Each lane's `make` took itself for a small machine |
| e976af70 | over 20 min | The three below |

- **`crowding` gave no verdict under the race detector.** It waited for a reply that never reached its gateway, most likely shed. It and the four other attacks that load a network run without the detector again.
- **A real bug.** An editor's second assignment was refused if the page had not been drawn again since the first. It is mended, and its test failed first. A second press while the first is still on its way is refused as before, in words.
- **`TestALaterCopyOfAnotherHistoryKeepsNoBlock`** goes back to an earlier copy as a step, and the relays sometimes remembered enough to refuse that. They are now restarted first.

Two things lost the detector. The session's simulations have no goroutine, took 16 minutes under it, and every test of a cell runs the same code under it. The storm in `record` passed under it twice, but took 12 minutes. Its goroutines do share state, so run `go test -race ./record -timeout 0` after a change to what they share.

## The run that never ended

163ed53c passed in 17.5 minutes on one machine, and was stopped after 90 on another. Nine browser tests had failed there, and Node was still running.

- **The quarter was far too small.** Seven browser files, four packages and their builds began at once on eight cores. Even on a quick machine those cores were full from start to end, and the guide's tests took 693 s, where the longest takes 213 alone.
  On the slower machine three browser files reached their limits for a whole test, of eight and ten minutes. `bundles` takes 48 s alone.
- **A test that ran out of time went on,** after its stage had closed, and started a browser that nobody would close. With a limit of 9 s the old harness was still there after 200 s. The new one ends in 13.

So we had the shares the wrong way round. Tests in real time need few cycles, but need them at once, and virtual time needs many, at any time. The first now have three quarters of the cores, and the second runs on all of them in the idle class.
Each wait in a browser test keeps its limit. A whole test's limit is now ten of those, since it measured only the machine.

| run | took | what failed, and why |
| --- | --- | --- |
| 163ed53c, a quick machine, beside other work | 15 min | `flood` shared its four cores with four cold builds: even the control's sources waited 31 s, for 0.7. It is unchanged, and alone holds 0.04 to 0.10 of the seats, for a limit of 0.5. And the test below |
| the new lanes, on 27 cores beside eight other jobs | 22 min | Only three planted bugs that no longer fitted. The lanes in real time had ended after 13 minutes |
| df03aa3c, beside three light jobs | 13 min 50 s | Nothing. The cores were full for 11 minutes, and one test of `cmd/wick` ran on alone, so that package now starts first |
| 316039e5 | | A search of the first screens for jargon found "proxy", which had been drawn as a word of the codename. It now leaves the codename out |

**`TestNoClockIsBlamedForAViewThatHasLapsed` failed one time in ten,** in virtual time. It slept until the gateway's first view lapsed, but the relay sometimes gave the gateway a view of the next epoch, which the source rightly took. It now sleeps until the latest has lapsed.

Over half of a virtual test's time is the race detector's. Leaving the curve's arithmetic and ChaCha20 unwatched saved 15% of one test. Only the field's arithmetic is now left out, since ChaCha20 alone touches some of its caller's bytes.

**The storm's seed 2 failed three times of three,** with no return. The return that it deals fell to a source whose conversation an editor had just deleted. That card is now played until a return finds its conversation.
