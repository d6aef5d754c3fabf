# 102 and 205: what an opening leaves behind

**How it showed.** A source said hello in one cell and opened in another, or came back to the first under a new ID. The empty conversation that it left took replies,
deletions and restrictions that had no effect (102), or kept the codename from its own source (205).

**Cause.** A source could leave a cell after its hello. 3a7307e stopped that where the view has several cells: see [no-twins](../no-twins.md). The first cases can no longer be staged, since
the first cell never gets the hello. Two ways remained.

| cause | mend | test |
| --- | --- | --- |
| The view had one cell, so the source wrote early. It then gained another, as when one is added, and the source moved. | A newcomer that has written stays in its cell. | TestANewcomerThatHasWrittenStaysInItsCell |
| A person gives a beginning up, and tries again. If the first hello is late, its empty conversation is the earlier, and the one with the tip was set apart. | A blank conversation gives way, in a cell and between cells. Of two blank ones the later accepted stays. | TestABeginningThatWasGivenUpKeepsNoCodename, TestABlankTwinGivesWayThoughItIsTheEarlier, TestAConversationThatIsNoLongerBlankDoesNotGiveWay |

Each test failed without its mend.

Seed 1531 of the check, with the harder storm, passed in one run.

**Cost.** A newcomer that wrote early waits for its cell if that goes down, even if another has since appeared. A source that has begun and said nothing loses its session to a second beginning under
its codename. A cell's claim has two more fields, and there is one more call between nodes.

## Attacked

A blank twin in another cell still took an editor's reply, deletion or restriction: while the cells were cut apart, and for the second or so before they compared. A reply then also made it the winner.

| mend | test |
| --- | --- |
| A blank conversation is changed only once every other cell has said that it has none, or has been parted from it (`doubt.go`). If one is silent, its source is hailed with a `welcome`, and saving that shows that the beginning was not given up. | TestADeletionBesideABlankTwinHoldsOrIsRefused, TestABlankTwinTakesNoReplyAndNoRestriction |
| The source's program begins again in the cell of the try that it gave up, so that it makes no twin in another. | TestABeginningIsTriedAgainInTheCellOfItsFirstTry |

Each test failed without its mend. Plain refusal was not built: TestASilentCellStallsOnlyItsOwnConversations answers a blank conversation while a cell is down, and still does.

**Cost.** While a cell is silent, a blank conversation whose source is away takes no reply, change or deletion: the request fails after 20 s. With several cells, a node's first change to another cell's
conversation takes one more call (`newsroom.doubt/1`). A source takes a `welcome` after a beginning, within version 2 of the tip line. A second try waits for the first's cell, or is refused if that is full.

## Returns, and editors who only look

A return that met a blank twin brought an empty history, and made it the winner, so that the tip was set apart. That took a silent cell, or only the second before the cells compared.
An editor who looked was shown the blank one.

Both now wait as a change does. So does a third cell before it sends a return to a blank conversation, since a source is sent on only once.
TestAReturnBesideABlankTwinBringsTheTipOrWaits and TestAReturnFindsItsTipPastABlankTwin failed without that.

**Cost.** While another cell is silent, a source that began, said nothing and left cannot return, and waits. An editor who opens that conversation is refused after 20 s.
Its cell cannot tell it from a twin: in both cases it has had one hello and nothing more. One whose first session still answers does not wait (TestAReturnToABlankConversationInUseWaitsForNoOtherCell).

**Not built.** Every silent source could confirm that it had heard its hello saved, and then not be held up. That takes a new frame at each beginning, and a source
can still be stopped between that and noting that it has begun.

**Found by** the outside review of 2100203, where it looked at faults, the promises and the project's own admissions.
