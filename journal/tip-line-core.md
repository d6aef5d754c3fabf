# The tip line keeps everything in the session's own writes

## The problem

The reply wait runs from an editor's message to the source's application having it, saved. Whatever the
tip line adds on top of the transport is in that number, 600 times a second, and whatever it holds for a
quiet conversation is held 40,000 times.

## What was chosen

Each end is one function, `step`, which Wick calls inside the write that saves the news (a8f8c70). It
reads a small head record, files whole frames, notes what was acknowledged and writes what has room.
So an editor's message costs one commit at the intake (entry, id, head and stream bytes together) and
one fsync at the source. Nothing is held in memory that the records do not have, and neither end has
any recovery code.

Considered, and not built:

- *A goroutine for each conversation, reading a `net.Conn`.* A second write at each end for every
  message, to move it from the stream to the history, and 40,000 goroutines.
- *Receipts as messages.* They would spend blocks to repeat what the transport's acknowledgement already
  proves, since a message is filed in the write that saves its bytes. Documents do have a receipt, because
  there "saved" is not "verified and archived".
- *Remembering only the last few ids, in the head.* One key fewer for each message, but a retry that
  comes late enough would be delivered twice. Each id has its own record.

Records are JSON. I expected to have to replace that. In a profile of three intake nodes under 400
sessions and 66 messages a second, on a busy machine, `step` was 3.5% of their CPU and all JSON 2.2%;
at the sources `step` was 2.0%. It stayed.

## Returning by codename

No transaction spans two sessions, and a return must move a conversation from one to another. Leaving
the history where it was, as a chain of sessions, would make every read and every retry walk the
chain, and a source on an amnesiac system returns every time. So the history is copied, which costs no more
than sending it to the source does.

My first plan for the shared entry was a pair, *current* and *previous*. It deadlocks on paper: B names A
as previous and crashes, C replaces B, and B wakes to find C current and waits for it while C waits for B.
The entry became a queue, and only a live session can be sealed. `TestReturnsAtOnceTakeTurns` and
`TestReturnsDuringFailoversUnderLoad` hold it to that.

A source that begins may write at once, so its first words can be acknowledged before the newsroom finds
that the codename is taken. They used to be deleted with the session. Making every source wait for a welcome
would cost each a round trip, and joining the two histories would renumber one of them. They are now kept as a
conversation of their own (`TestWhatASecondBeginningWroteIsKept`). The other two were not built.

## A document of 500 MB

One was sent through a lossless network with 50 ms holds to a lone node with a folder, and each end was
killed once with `SIGKILL` on the way. It took 29.5 minutes, which is the source's top rate, and came back
from the folder with the right hash in 1.2 s. Peak resident memory was 104 MiB at the source and 236 MiB
at the node, etcd included; the node had reached 190 MiB of that within the first 90 MB.

## What went wrong

- **Unbounded jobs.** Each new conversation started a goroutine that made two calls, a read and a swap.
  When the first full `newsday` ran short of CPU, 1,300 of them were retrying against a cluster that had lost its
  majority. They are now capped, back off with jitter, and a new conversation reads nothing (b93a72b).
- **Waiting loops that spun.** `WaitReady` looks, then waits for `Changed`. But looking is an
  `Update`, and every `Update` closed `Changed`. On 32 cores every test passed. On two, under the race
  detector, the load test starved etcd and never finished; the profile showed a sixth of all CPU under
  `wait`. An `Update` that changes nothing is no longer news (52757bb), and the unchanged test passed.
- **Seats that no editor could see.** A session that never said hello had no record, so nothing could
  expire it. It now gets a head at once (614b451).
