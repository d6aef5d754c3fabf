# What a restart or a return must not pretend

Testing 817f1e4 from the outside found four wrong answers with one root: something that had been true once was acted on as if it
still were.

## A stream outlives the goroutine that reads it

After a restart `Accept` handed out every unfinished stream, from its first unreleased byte. Under `http.Serve` the rest of a POST's
body then ran as a request of its own.

| option | why not |
| --- | --- |
| reset every stream that is found on the disk | It throws away acknowledged requests that the service had never seen. |
| reset those with bytes released or written | A release is saved a moment after the `Read`. A whole request can be read and acted on in that moment, and would run twice. |
| `Accept` waits until "accepted" is saved | One commit for each call, in a loop that is serial: by arithmetic, some 30 connections a second. |
| **`Accept` notes it, and the first `Read` waits until the note is saved** | Chosen. The waits of different streams share commits. |

A service that keeps its place asks for the old behaviour with `ResumeStreams`. `wick serve` had a record of its own for this, which has gone.

## The kernel closes a killed process's sockets politely

`serve` and `connect` set `SO_LINGER` to zero when they saw a fault, which a killed process never does. Now a reset is the default,
and a clean end has to be earned. A killed client cannot tell the service anything, so `serve` resets its streams after a minute away.

## A job that wakes late

A returning session's job read its head, was paused, and woke when the session had gone live, been succeeded, and been removed. It did not find the session
in the conversation's line, added it, and sealed the live successor, which nothing would ever copy.

We first meant to make sealing reversible. That needs the set of all who have sealed a session, because a late job can seal again while a real
successor is copying. Ordering the reads needs no new stage: read the line, *then* ask whether the session is still joining, then write
the line only if it is unchanged. Reading the other late steps with the same question found two more: a late refusal of a session for which
another job had already sealed its predecessor, and a late beginning that put a session in a line that was no longer its own.

## The newsroom's history is not always the longer one

`Reconnect` kept what had never been acknowledged, and trusted the newsroom for the rest. After a restore from a backup, the source's folder
had the last copy, and was erased. Now it keeps whatever does not come back, says so, and uploads again the documents that had no receipt.
