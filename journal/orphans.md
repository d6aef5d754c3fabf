# What a crash, a reset and a stop leave of a stream

Tests from the outside found seven ways in which `Accept`, `wick serve` and `wick connect` said "fine" when bytes were gone, or hung. All were mended in ae85ef3.
Figures are from one run each, on a busy machine.

## Accepted is not read

A stream was marked as accepted when `Accept` returned it, and a marked stream is reset after a restart. So a restart before the first Read dropped bytes for which
the source's `WaitSaved` and `End` had returned nil.

| option | |
| --- | --- |
| offer again whatever has no *saved* release | A release is saved a moment after the Read. An order could be carried out twice. |
| mark at the first Read that has bytes, and hand them over once that is saved | Chosen. It is the same one commit, only later. |

That leaves a stream that was half read. Its reset reaches a source that still listens. One that has closed the stream has forgotten it, so the session is now
failed, as promise 3 says.

## Saved is not read

A source whose `End` had already returned could not be told. A test of that failure also passed only by winning a race: if the source's close came first, it stood.

| option | |
| --- | --- |
| fail the session whenever a crash takes unread bytes | It is the one rule that we wanted, but cannot reach a source that has left. And a takeover during any upload would end `wick-connect`. |
| the intake withholds its agreement until all is read | A source that is away while the intake fails and forgets the session takes *unknown* for agreement. To distrust that would fail sound endings everywhere. |
| replies say whether anything is unread, and the source closes only when nothing is | Chosen (345e69d). It is still running while it waits, so every failure reaches it as usual. |

A second flag says, for good, that a crash has taken bytes. The session goes on, since the stream's reader was told, but `End` fails. It adds a rule, of some 50 lines, and removes none.
Services with `Handle` or `ResumeStreams` never set either flag.

**A wrong guess.** We first let `End` wait for as long as the service did not read. A test that calls `End`, and only then `Accept`, hung for good.
After a minute of such answers the source now closes all the same, and `End` says that the bytes are unread. They stay for `Accept`.

## The 33rd run

Nothing finished the streams that an earlier run of a client had left open, and a session has 32 of a class.

| option | |
| --- | --- |
| reset them at `Dial`, unless an option says not to, as the intake does | A program that writes, exits and is run again would have its unread bytes dropped, by default. |
| close those that the other end has closed | It loses nothing, but a server with no idle timeout never does. |
| give them up only when `OpenStream` has no room, once their bytes are saved, and unless this run has taken them up | Chosen. It acts only where the alternative is to hang, and needs no option. |

Forty runs take 9 s. A `Config` with no `Dir` and no `Key` now keeps the session in memory, so `wick-connect` leaves nothing on a disk.

## A reset that looked like an end

Linux reports a reset to one call. If that is a waiting write, the next read sees a clean end: 4 to 9 times in 200.

The first fix asked `getpeername` at each end of file. But a socket is also gone when the server closed in good order and our next write drew a reset, and that
answer is whole. The write's own error tells the two apart: `ECONNRESET` if no FIN came first, `EPIPE` if one did. So a reader that sees the end interrupts the write with a
deadline, and asks it. None of 200 now looks clean.

The same fix ignored for ever what a closed side no longer took. That saves the answer from HTTP/2's window updates, but would let a client upload a gigabyte to nobody. It stops at 1 MiB.

**A wrong guess.** An interrupted `wick-connect` first failed if any connection was still open. The test with curl failed at once: curl had gone, and the last FIN was
still on its way. It now waits up to 10 s for every stream to be closed and saved, and fails otherwise, or if the service has cut one.

## Close

`http.Server.Shutdown` closes its listener and then waits for requests, and closing a `Node` stopped it. A `Close` that waited would deadlock, since `net/http` holds its lock
meanwhile. A separate `Listener()` would have been plainer, but would break `http.Serve(node, …)`. So `Close` ends `Accept`, and the node stops when the last accepted stream is
closed *and that is saved*: without the second half, the stop can overtake the closing, and the restart resets a finished answer.

## A thousand short writes

Each waited for a commit: 38 s. But a stream from `Accept` is reset by a crash anyway, so the wait bought nothing. Only its `Close` waits now, and the whole test takes 0.9 s.
With `ResumeStreams` a Write still waits.
