# 615: during an upgrade, a script's version was passed over

**How it showed.** One cell ran the new program, and the other the earlier. A conversation was deleted, and its source began again.
At an upgraded desk, `DELETE` with the old one's `?version=` answered 204, and deleted the new one.

**Cause.** The desk gave out versions, and left them for the owner to check. One of level 3 knows none. The fix for [605](bug-605-an-upgraded-desk-deleted-another-conversation.md) mended only the rows of a page.

**Fix.** Until the upgrade is finished, a desk looks at the conversation itself before it serves a request that names a version. The same case then gave 409, and a fresh version gave 204.

**Test.** `TestDuringAnUpgradeAVersionIsCheckedWithoutTheOwnersHelp`, which fails if the two are not compared. That the desk asks for this was shown only on the real programs.

**Cost.** One more read for each such request, until the upgrade is finished.

**Its limit**, by reading, was that the look and the act each found the conversation by its ID. With an owner of the earlier release, a deletion and a new beginning between them were not seen.
Now the very session that an act is about to go to is looked at first, and a session never carries another conversation. `TestDuringAnUpgradeAnActDoesNotFollowItsIDToAnotherConversation` fails without that.
It costs one more read for each step of such a request, until the upgrade is finished.

**Found by** a tester of the fix for 605, by reading, and then on the real programs.

**Attacked** on the real programs, at an upgraded desk with an owner of the earlier release. Marking, labelling, downloading, answering and deleting were served, both with a fresh version and with none.

**Attacked** again after the second fix, in the same way. With another conversation's version, a change, a message, a note of answering and a deletion each gave 409. With its own they were served, and a second deletion gave 404.
The race between the look and the act was not met on the real programs. By reading, the only way round the new look is the cell's own deleting, which names no version.
