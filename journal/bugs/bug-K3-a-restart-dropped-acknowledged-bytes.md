# K3: a restart behind `Accept` dropped bytes that it had acknowledged

**Found by** a reading of the manual beside the fourth promise.

**How it showed.** `WaitSaved` gave nil for eight bytes. The service had read three when it was restarted, and the other five were dropped with the stream.

**Cause.** Without `ResumeStreams`, a crash resets a stream that has been read from. So what is on the disk and unread is not safe, and it was called saved.

**Fix.** Such a service's report says how many of the last bytes received it has not read, or has dropped. The source calls only the rest saved, and keeps the stream until that is all.
The service says so unasked once it has read all. Both ends save their counts, under the key `u`.

The count travels as a tally that ends at `received`. No earlier program sends such a tally, and each passes it over, as it does the key. So there is no new version and no level.

**Tests.** `TestARestartBehindAcceptDropsNoAcknowledgedByte`, `TestOnlyWhatAFleetingServiceHasReadIsAcknowledged`, `TestWhatAFleetingServiceHasDroppedIsNeverAcknowledged`.

**Cost.** `WaitSaved` waits for such a service to read, so a source that waits for it before the service may read now waits for ever. A reader that is slower than the receipt costs one more receipt, and the source asks until it has that.
Both ends need the fix: with an earlier program at either, all is as before.

**Not taken.**

- Reading it off the window, as for a source with no disk. A bulk stream's window goes by grants, and shows nothing of the reading.
- The session's flag *waiting*. One stream that nobody reads would hold up the acknowledgements of all others.
- Holding `received` back, which would need no new source. A slow reader's window would be sent again in every round.
- Offering the rest after the restart. A server that keeps no place would take it for a new request.

**What went wrong on the way.** `wick-connect` took unread bytes for bytes on their way, and gave a slow server 10 s where it had had 70. Four of its tests showed that.
A source also counted them as unsent, so `End` lost its limit of a minute: `TestACloseWaitsForAServiceThatCouldLoseUnreadBytesButNotForEver`.
