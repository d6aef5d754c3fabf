# How an application keeps its place, and the loop that drives a session

**The problem.** Wick delivers each byte once, but a `net.Conn` cannot pass that on across a crash. A
program that dies after `Read` returns, and before its own note of it, either reads the bytes again or has
lost them. The tip line would then need a second store, and a protocol between the two, at both ends.

**Options.**

- *Offsets that the application reports back*, as in Kafka. It needs its own durable store, which at the
  intake means a second replicated one, and two syncs in a row on the way of every message.
- *Records in Wick's own commit*, changed together with the streams by `Session.Update`. One store, one
  sync. Chosen. It was not a close call, so the other was not built.

**The first guess was wrong about the handler.** It was to be called with the session, after the news had
been saved, and would then call `Update`. Writing the tip line against that showed the cost before any of
it ran: two commits for each message, every uploaded byte written as a chunk and then again as a record,
and a goroutine parked in between. Now the handler is a step inside the commit that saves the news. Bytes
that it releases there are never written as chunks at all. The price is that it sees bytes that are not
yet saved, which is why `Tx.OnSaved` exists.

**A step is collected, then applied.** The state machines have no undo, and copying a session for each
step would cost more than the step. So a `Tx` checks each operation against its own picture of the
streams, and applies them all at the end, when none can fail.

**One pass at a time, and no goroutine in between.** The state machine allows several batches in flight.
The driver keeps one, so a record has just three places to be (this step, unsaved, being saved), and what
arrives during a save shares the next. That can add one commit's wait to a reply. Timers are the
runtime's, which are a heap already. In a profile of `bad-disks` at a fifth of its size, passes were 6% of
an intake node's CPU, with the protocol, the tip line's handler and the making of replies included.

**Close is a crash.** `Write` and `Update` return only once they are on the local disk, so nothing is left
for `Close` to save, and it saves nothing. Every test that closes and resumes is a test of recovery. `Read`
is the exception: its release is saved a moment later. Waiting would cost a sync and still be inexact, so
it errs towards repeating, and says so.

**`nettest.TestConn`** needs a thousand round trips, which at a source's pace would take minutes. It runs
on the real driver and streams, joined directly. Blocks, pacing and disks are tested on real sockets.

**What a reading found.** Three faults had passed every test, and the check from outside. Each now has a
test that fails on the code before.

- `End` at the intake took any stop for the session's retirement. If the shard moved before the end was
  saved, it returned nil, and the next owner went on with the session.
- Whether room is short depends on other sessions, and a step read it afresh. A quiet session whose own
  passes had not seen the shortage set no timer, so a bulk `Write` waited for ever. The step now tells the
  driver what it saw, and the driver keeps the timer.
- An ended session was deleted once the handler had seen the end, even if the handler was still taking its
  bytes in parts, or had failed since. Those bytes had been acknowledged. It now stays until a call of the
  handler succeeds and releases nothing.
