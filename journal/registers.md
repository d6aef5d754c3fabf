# One instruction was two fifths of a relay

**The problem.** On an Intel server (model 207), `newsday`'s relays took 4.4 cores, where AMD machines with the same vector instructions had taken 2.0 to 2.7. Their profile had one peak:
SHA-256, at 39%. A hop hashes about ten blocks, which should take half a microsecond.

**The cause.** The Adiantum library's AVX2 hash returns without `VZEROUPPER`. Go's SHA-256 mixes the old and the new encodings of vector instructions, and on this processor each
change between them is very slow while the registers' upper halves are in use. Every earlier profile had been taken on an AMD, and showed no such peak.

**The mend** (c381b4c) is that instruction, after each use of the library. `go test ./sphinx -bench .`, twice each and alternately, on a busy machine, in µs:

| | before | after |
| --- | --- | --- |
| unwrapping, in batches of 4 | 62, 69 | **27, 20** |
| in batches of 32 | 68, 79 | **26, 25** |
| one alone, where the curve's code clears the registers anyway | 60, 68 | 77, 77 |
| a source's packet | 182, 216 | **72, 74** |
| opening a reply | 51, 46 | **26, 26** |

The third row is within the machine's noise: its yardstick moved as much. In two later runs of `newsday` on that machine the relays took 2.7 and 2.8 cores.

On an AMD without IFMA the relays later took 3.4 to 3.7 cores, against 817f1e4's 4.3 to 4.7, where they had taken more than it. Other changes lie between, so we do not know that this one did that.

**A wrong guess.** We had put the difference between machines down to their hosts, and had written that "the cores follow the host as much as the code". Part of it was this.

## More than one core

A relay did everything on one goroutine. Now a batch of 32 or more packets is shared among its threads (837ebfd). Only the cryptography is: replay tags, holds and links stay on one goroutine, and so need no locks.
Spare threads wake at every tick, so `wick-node relay` keeps to one until it has used half a core.

One relay was offered packets on eight links for some seconds, on virtual machines of 8 cores, once on each. Packets passed on, a second:

| processor | offered | one thread | all threads |
| --- | --- | --- | --- |
| no IFMA, each pair on one machine | 25,000 | 24,400 and 24,500, on 0.9 cores | 24,500 twice, on 1.4 |
| | 40,000 | 20,900 and 20,000 | **35,700 and 32,200**, on 2.1 and 1.8 cores |
| IFMA, six machines | 50,000 | 48,000, 43,900 and 25,800 | 44,100, 40,000 and 46,300, on 1.7 |

So it raises the ceiling by two thirds where the curve is dear, and **not at all with IFMA**, where the links' TLS and system calls are most of the work. A relay of `nation` carries about 600 packets a second.

**Not tried.** Vectors are about half full at `newsday`'s rates. Idle lanes could blind packets that are still being held. By our arithmetic that would save 3 to 5% of a relay.
