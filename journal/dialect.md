# One step to a line

**The problem.** The code was short and not clear. Someone who audits it skims a condition as having no effect, yet many changed
state, as in `else if kept++; kept <= i`. Assignments were packed several to a line, and state machines were kept in booleans.

| | before (277817b) | after |
| --- | --- | --- |
| headers of `if`, `switch` and `for` that begin with a step | 176, and 73 in tests | 0 |
| packed assignments and declarations, swaps aside | 469, and 330 in tests | 0 |
| nested `min` and `max`, outside the tests, the lab and the check | 27 | 0 |
| conditions of five terms, or of four that mix *and* with *or*, likewise | 47 | 7, which read well as they are |

Unpacking the first two cost about 1,300 lines in 112,600.

**How** (f3cfe8b to 1687c51). A throwaway program with type information split 950 statements. It left alone any whose later
part read an earlier target, or called something after a store to shared state, and loops and `else if`. Those 70 were judged by hand.

**What went wrong.** Forty of those only had a call after a store, and looked harmless. One was not:
`c.last, c.gap = now, c.next(now, hold)`, where `next` reads `c.last`. Split in order, it would have made every gap between an
editor's messages zero. Reading the callee caught it. Nothing on that line said that its order mattered, which is the case against packing.

**That nothing changed.** The transcripts and golden samples pass as they were. 200 seeds of the sessions' simulation give the same
tallies and end at the same instants, before the unpacking and after the phases and the heuristics. The assembly's generator writes the same files.

**The linter** (370de91) is `internal/lab/style`, and takes under a second. It reads syntax alone. With `go/analysis` it would have had types, which
neither rule needs, and would have seen only one platform's files. It cannot tell that a *call* in a condition changes state, as
`knockDue` does. Nor does it count terms: a limit on those would be met by names that say nothing.

**Phases.** The source's handshake (0943993) was two nils and two booleans: sixteen combinations, of which six can occur. Those are
now its phases, with one table of transitions in `internal/protocol/session/phase.go`. What is saved is still two flags. A resident
(b346a7e) has a phase and a seat's state, in `intake/phase.go`. One enumeration for all of it did not fit: an opening can be
aborted, which frees its seat while the door still counts it, and each pass decides afresh whether to retire. A session's inbox, a
handshake's turn at a processor and the upload feeder (6929301) were small machines too. A stream's flags were left: each is a
separate fact that one end has learnt, and they arrive in any order.

**A bug on the way.** On a starved machine `TestTheWeakestClaimMakesWay` failed, and the new phases were the suspect. But the
older code failed in the same way once its save of a session's end was delayed by 1.5 s. A node gave a seat one turn, half a second, to
come free, and then ended a second session for the same hello. It now waits until the end is saved and the ledger has counted it.
