# Bug 240: a deleted conversation that a salvage brought back took the codename from a new one

**How it showed.** A conversation was deleted, its source began again under the same codename, and a salvage undid the deletion.
If the old one had more returns, the new one was set apart, and later tips went to the old one's editors.
If they had as many, the inbox showed whichever was read or written last: in two runs of three, the new one's editor could not see it until its source wrote again.

**Cause.** Sessions with one ID were ordered by their returns alone, which count only within one conversation.

**Fix.** They are ordered first by when their conversations began (`compareOpenings`), in the catalogue and in the checks. The old one is then set apart like any earlier copy: see [143](bug-143-an-earlier-session-kept-its-id.md).

**Tests.** `TestADeletedConversationThatIsBackLeavesTheCodenameToANewOne` fails without it, in both its cases. `TestOfTwoSessionsWithOneIDTheLaterIsListed` has the order alone.
In three more real runs the new one kept its codename and its editor, across a restart and a return.

**Cost.** None. No format changed.

**Limits**, by reading. If both began on one day, and either head has only that day, as one from a spare has, returns still decide. And the times are by the desks' clocks.

**Found by** a tester of the fixes for 143 and 144, and with as many returns by a tester of the fix for 332, on the real programs, with chosen records blanked.
