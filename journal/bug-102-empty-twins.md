# 102 and 205: what an opening leaves behind

**How it showed.** A source said hello in one cell and opened in another, or came back to the first under a new ID. The empty conversation that it left took replies,
deletions and restrictions that had no effect (102), or kept the codename from its own source (205).

**Cause.** A source could leave a cell after its hello. 3a7307e stopped that where the view has several cells: see [no-twins](no-twins.md). The first cases can no longer be staged, since
the first cell never gets the hello. Two ways remained.

| cause | mend | test |
| --- | --- | --- |
| The view had one cell, so the source wrote early. It then gained another, as when one is added, and the source moved. | A newcomer that has written stays in its cell. | TestANewcomerThatHasWrittenStaysInItsCell |
| A person gives a beginning up, and tries again. If the first hello is late, its empty conversation is the earlier, and the one with the tip was set apart. | A blank conversation gives way, in a cell and between cells. Of two blank ones the later accepted stays. | TestABeginningThatWasGivenUpKeepsNoCodename, TestABlankTwinGivesWayThoughItIsTheEarlier, TestAConversationThatIsNoLongerBlankDoesNotGiveWay |

Each test failed without its mend.

Seed 1531 of the check, with the harder storm, passed in one run.

**Cost.** A newcomer that wrote early waits for its cell if that goes down, even if another has since appeared. A source that has begun and said nothing loses its session to a second beginning under
its codename. A cell's claim has two more fields, and there is one more call between nodes.

**Still open.** If the two beginnings are in different cells, and those cannot reach each other, the blank one still takes an editor's reply, deletion or restriction
(TestADeletionBesideABlankTwinHoldsOrIsRefused, marked). It takes a beginning that is given up, its hello held back until the next try has been told "unknown", and a cut in the seconds after that.
Refusing blank conversations while a cell is silent would close it, but a cell would no longer stand alone: TestASilentCellStallsOnlyItsOwnConversations answers just such a one.
Left to try: refuse only if the source also gives no sign of life when asked, or have the program begin again in the cell of its first try.
