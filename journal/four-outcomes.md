# Four outcomes of a delivery

**The problem.** "Saved" and "failed" each meant several things, and each mend left a narrower bug behind.

| said | when in fact | bugs |
| --- | --- | --- |
| saved | the bytes were in a source's memory, in a browser's storage that would not last, or in the queue of a socket | 125, K1, 151 |
| success | `serve` had saved a connection's end, and not passed it on | 1045 |
| failed | nobody knew any more | 157, 1254, 1455 |

Saving more cannot help: a TCP server cannot resume, a private window has no disk, and memory of old streams must be bounded.

**The design.** A delivery ends *saved*, *handed over*, *failed* or *unknown*, and each of the first three needs the other end's word.

- *Failed* is now a positive fact. The report that stops or resets a stream has its final count, and the writer keeps that. All else that is not acknowledged is unknown, so a bounded list or a forgotten session gives no wrong answer.
- `serve` releases a byte only when the server's machine has acknowledged it. That removed the special case for a stream's last bytes. Its writes now wait for each other, so `WriteTo` grows its buffer to 256 KiB.
- `serve` *owes* a stream's end as if it were one more unread byte. The session's flags *unread* and *cut* then do the rest, so nothing on the wire changed.
- `wick-connect` resets a client whose bytes were dropped.
- The page opens its session as one with no disk, and leaves a reply's bytes on the stream until it has drawn that in a tab that is in sight. So the newsroom's receipt is still the stream's own acknowledgement, and the tip line has no new frame. The cost is that the newsroom learns of the browser, and of when the source looks.
- A conversation keeps one range of the replies that went to a page. A list would be exact, but has no bound. A saved reply inside the range is only understated.

**Tests.** `TestAKillAtAnyStepIsNeverCalledSuccess` stops either program before and after each thing that it passes on, and kills it. `TestWhatIsSaidOfADeliveryIsTrue` holds a writer's answers against its reader's state, under closes, resets, restarts and loss.
`TestAReplyIsKeptUntilAPageHasShownIt` clears and reloads a page whose history is withheld. Each has failed with planted bugs: an end that is not owed, a final count that is too low, a page that does not say what it is, and a reply or a welcome that is released at once.

**Wrong guesses.**

- The first of those tests passed on the old code. It stopped `serve` just before `CloseWrite`, but after `SO_LINGER` had been set, and from there a kill gives a clean end. The step begins one call earlier.
- A client was to be reset as soon as any byte of its own was dropped. By reading, that would cut the answer of a client that talks as it reads, as with HTTP/2 and SSH: the last of it is still in its socket. So one that was being ignored before its answer ended keeps its 10 s.
- The newsroom was to send its notices while a page had yet to acknowledge the welcome. No test needed that: only a voiding waits for one, and a voiding releases everything.
- A source with no disk had never been restarted, so it did not save how many bytes a close had dropped. A page does restart, and those bytes then counted as read.

| not taken, and not built | why |
| --- | --- |
| a receipt as a frame inside the stream | `serve` must work with a library's source, and `wick-connect` with any service |
| an end that every service owes | `End` would wait for one that reads its request and never asks for more |
| a `WaitSaved` that fails for a source with no disk | the manual promised that it succeeds once such a source has read. `Delivery` tells the two apart |
| a last reply for aborted sessions | a flood of those would push out the good ends, and rewrite a page for each |
| holding a client's end back until its bytes have their receipt | a client may wait for that end before it lets the server read |

**What it does not give.** A client that closes within a round trip of dropped bytes sees a clean end, as with TCP; the exit code tells. A restart of `serve` still cuts its connections, and both sockets are reset.
