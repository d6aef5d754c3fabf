# A whole newsroom under faults, in every run of the tests

**The problem.** `record` finds the tip line's bugs, but needs namespaces, two quiet cores and minutes of real time, so `make test` never ran it.
The tests that did run had one fault each, and wrote their own expectations.

**What was built.** `TestASealedNewsroomInAStorm` runs `record`'s own sources, editors, faults and judge in virtual time. The recorder starts, kills and cuts through one interface,
`machinery`. A real run has namespaces behind that. The test has a function for each command line, on a network in memory that knows whose each connection is.

| option | why not |
| --- | --- |
| New drivers on `lanternpost/internal/rig`, which write `record`'s events | a second set of habits to keep in step with the judge. A story that is written for one would not run in the other |
| Close a desk, and call that a crash | a close flushes etcd, and says goodbye to its peers. So a kill waits until every goroutine rests, copies the folder, and closes the sockets. Once the program has stopped, the copy takes the folder's place |
| Only drawn faults | one storm in CI would often lack a wipe, or a disk put back. So a shuffled deck has each kind once, and the drawn faults fall on top of it |
| A switch that makes stretching cheap | it would halve the CPU, but would put a way to weaken a codename into the audited code |

| one storm, on a machine with a load of over 100 | CPU |
| --- | --- |
| as it is, of which Argon2 is half | 95 s |
| with the race detector | 267 s |

## Planted bugs

Two of `plants.patch`, one at a time, on seed 1. A return that forgets what was read broke P50. A fold that takes the archive's refusal for success broke P12, P38, P40 and P66.

The second was missed at first. The deck's card drew how the archive fails, and a bucket that hangs, or that does the work and denies it, loses nothing. The card now refuses, and the drawn faults have the other ways.

## What it cannot show

- A kill falls between two instants, and never within a write. The disk keeps whatever was written, synced or not.
- Goroutines cannot be paused. A paused node is cut off from everybody, and its timers run on.
- Nothing is seized, since the desks share their memory with the sources. The search for plain text on disks and in logs does run.
- The main packages cannot be imported, so their flags and files are not tested. There is one authority, and all sources share a machine.
- The seed draws habits and faults. Keys, loss and timing differ from run to run, so a failing run keeps its record.

## What it found

33 fresh seeds were run once each, with Argon2 made cheap by `go test -overlay`. Two failed.

- **A return that was killed, and tried again, said that it was done with a stale history** (P42, seed 100). The second try takes up the first one's session, so a reply from between the two came 2.4 s after the return had ended.
  Such a try now fetches before it ends. TestAReturnThatCrashesThenBringsWhatCameMeanwhile.
- **A reply that is repeated from a new laptop succeeded, and was audited as failed** (P57, seed 407; 2050). The desk refuses it, and only the program can then see that the texts are the same.
  The program now has the desk audit the repeat, by its id and position and with no text, so that nothing can be filed. TestARepeatThroughAnotherFolderIsNotAuditedAsFailed.
  It looks before it submits if its index has the same text from before this folder: under an earlier key of the account, or plain. Looking for a colleague's text too would cost calls for every stock reply.
  So a repeat of a colleague's message, or of one that the index has yet to fetch, has the refusal's line before its own.
  Submitting under the stored entry's ID needs no change to the desk, but a plain note has no such ID, and nor has a mark from before spool level 5.
- **The network in memory could freeze the clock.** A reader slept until its next bytes arrived, and a close did not wake it. etcd closes its streams with a mutex held when it takes a snapshot.
