# 176: a change that was given up can undo a later one that is made through another desk

It is what is left of 175. **Found by** a tester of the fix for 174, by reading.

**How it shows.** An editor's change gets no answer, because some desk is paused, and she hangs up. She makes another change through a different desk, with success.
If the paused desk wakes within 20 s of the first, that may be made after the second. So it may if her desk has restarted between the two, or has given up 64 more calls to that shard with none answered.

**The cause.** Only the node that gave a call up knows that it is void.

**The fix.** No ticket would do, since the request can also wait in front of the first desk, before it has one. So the request itself says what it follows. A head has the time at which it was last filed,
which only ever rises, and that is half of the version of [183](bug-183-a-restored-row-stands-for-another.md). The owner refuses a change or a deletion that names an earlier one. Of two that name the same, the second to arrive is refused, and its editor is told to look again.
A change that alters nothing still gives a new version: "only ann" must shut out a late "ann and bob". One that is stale, and asks for what is so already, succeeds, so a repeat is safe.
A `PATCH` is now one change, made whole or not at all. *All that match* keeps what was filed after its page was drawn, by the desks' clocks.

A script that names no version is given the present one as its request is served, and again if an editor gets in first, until it hangs up (`TestAChangeThatNamedNoVersionAndWasGivenUpUndoesNoLaterOne`). That takes one more read.
It cannot help if the request waits in front of the desk, at a proxy that hides the hanging up.

**The test.** `TestAChangeThatWasGivenUpUndoesNoLaterOne`, which fails without it. It replaces `TestACallThatWasGivenUpUndoesNoLaterOneOfAnotherNode`, which asked the same of a call that names nothing.
That cannot be had: to the owner, such a call is the same as another editor's that was made at that moment. The comment of `SessionMethod.Ask` says what a service must do.

**The cost.** That of 183. Of two editors who file one conversation at once, one must look again. The time of filing loses its time of day like any other, which outdates a version once.

**Its limits.** Reading gives no new version, or each editor's looking would outdate the others' rows. So a late *Mark unread* can follow a *Mark read*, which hides nothing.
A message that was given up may still be delivered, once, after a later one. A cluster that is still at level 3 is as before.

**Attacked**, on the real programs, with a change left in a paused desk's socket. It undid no later one if it named a version, or if its script had hung up. With neither, it was made last, and answered 204.
Scripts that name none get in each other's way: 64 at once on one conversation were all served, but the slowest took 8 s, on a busy machine.

**Mended further.** The outside record of clients' requests left `{"editors": []}` with no version in a paused desk, and it lifted a later restriction. A change that lets anyone in must now name a version, as a deletion must, or gets a 428. The test is `TestNoActDestroysOrShowsWhatItsMakerHasNotSeen`. A late change with no version can still undo a label, an assignment or a mark. See [the design](../acts-name-what-was-seen.md).

**Ended.** Nothing in a request with no version says whether it is the earlier or the later, so it may now undo nothing. It gets a 428 if it would take off or replace a label, an assignee or a mark as spam.
It also does if it would add one, or mark as read, where any editor has asked to take something off. The head keeps one flag for that. `TestALateChangeWithNoVersionUndoesNothing` has eight such pairs.

To require a version on every change needs no flag. But it would break every script that only labels or assigns new tips, which the manual allowed, and which can undo nothing.
A late restriction with no version can still narrow the readers after a later change widened them, which only shuts out.
