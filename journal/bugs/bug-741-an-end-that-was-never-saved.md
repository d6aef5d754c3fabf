# 741: an end that could not be saved was reported all the same

**How it showed.** A second program dialled a folder, and the first then called `Abort`. Its `Update` gave `ErrNotSaved`, but `Err` and `Read` gave `ErrFailed`, "open a new one", for as long as it ran.
After an `End` they gave `ErrEnded`. Each showed three times of three, and in one of those the second program went on using the session.

**Cause.** What was left of [740](bug-740-a-takeover-called-a-failure.md). The cause of a session's end was read from memory, even once it was certain never to reach the disk.

**Fix.** A session that has stopped reports no end that it has not saved, and gives its reason for stopping instead. The same programs then gave `ErrNotSaved`, six times of six.
The same holds after `Close`, and on a node that has lost the shard, where the error is `ErrClosed`.

**Test.** `TestAnEndThatCouldNotBeSavedDoesNotCount`, which fails without it.

**Cost.** A program whose disk fails just as the service ends the session hears of the disk first, and of the end at its next `Dial`.

**Not taken.** Keeping every end back during its save: steps would then be accepted after an `Abort`. So a call made while that one write is under way still sees the end, as it sees any other step that is yet to be saved.
Reporting the last saved cause instead: a close that the service has since taken back would then look agreed.

**Found by** a tester of the fix for 740, on the real programs.

**Attacked** on the real programs. In 240 sessions a source called `Close` at a random moment around an `End` or an `Abort` of either end, 192 of them in a run that paused each of three nodes until it lost its shards.
No call hung at a source. Each time `Err` agreed with the next `Dial`: the same end, or `ErrClosed` and a session that went on. Calls that waited at a node which lost its shard returned `ErrClosed`.
There `Err` still gives `ErrEnded` for a close that was saved and not yet agreed, as it does at the owner. `wick-connect`, `serve` and the tip line were only read.
It did hide a failure that a session's last pass had saved: see [742](bug-742-a-failure-lost-in-the-last-pass.md).
