# 301: nine bytes from anyone panic a node

**How it showed.** A report of a stream that was new to its reader, with `received` above zero, ended the process with a slice out of range. Nothing was saved, so the same packet
ended each successor. An honest source sent one too, if a service that had spoken first was restored from a backup older than the stream.

**Cause.** `Mux.Behind` asked `contradicts` only of streams that existed. Of a new one it looked only at `acked`.

**Fix.** A new stream is judged as an empty one, so the session fails with cause 3.

A panic in a pass, a handler or an `Update` now stops only that session, as a failed save does. Nothing of its memory is saved or sent. The intake logs the stack, and loads the session
again from the store, after a pause that doubles up to 16 s. A source's application is given `ErrNotSaved`.

**Tests.** `TestAReportOfBytesReceivedOnAStreamThatIsNewFailsTheSession`, `TestADiskFromBeforeAGreetingFailsOnlyTheSession`,
`TestAPanicStopsOnlyItsSessionAndNothingMoreIsSaved`, `TestASessionWhoseStepPanicsGoesOnFromItsDisk`, and the inputs in `testdata/fuzz` of `stream` and `session`.

**Cost.** A panic in a function that is given to `Update` no longer reaches its caller as a panic. A lock of the application's own that it held then stays held, unless its release was deferred.

**Attacked.** A panic that is contained is only a warning, which the record did not look for, and which the check excused if its text named an outage. Both now count it:
`TestAPanicThatWasContainedIsAFindingWhateverItSays`.

**Found by** the outside review of 2100203, where it looked at security and the protocol.
