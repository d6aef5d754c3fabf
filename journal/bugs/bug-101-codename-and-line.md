# 101 and 130: a codename came apart from its conversation

**How it showed.** A new source's tips were set apart, or a codename was unknown to a return and taken for a beginning, try after try.

**Causes, and the mend of each.**

| cause | mend | test |
| --- | --- | --- |
| A line was written for a step that was never saved. | Jobs start once their step is saved (3a7307e). | TestNoJobStartsForAStepThatIsNotSaved |
| Any place in a line kept the codename: that of a session that was gone, or of a return that was turned away. | `contest`: only a conversation keeps it. Other places are taken out, with a swap that fails if the line has changed. | TestAPlaceWithNoConversationKeepsNoCodename |
| A beginning that met a deletion was set apart. | It waits, as for a voiding. | TestABeginningWaitsForADeletion |
| **130.** A tip is acknowledged before its session is in a line. A return whose job ran first was told "unknown". | The catalogue notes beginnings that have no line yet, and nobody says no while there is one. | TestNoCodenameIsUnknownWhileItsBeginningWaits |

Each test failed without its mend.

**Cost.** An editor's request for a conversation that is just beginning waits, where it was told "not found".

**Attacked.** The catalogue follows the store a moment behind. A node whose catalogue lagged by a whole opening, while the beginning's job was held up too, still told a return "unknown".
It now waits until its catalogue has heard of the return itself, which was saved later. TestANodeWhoseCatalogueLagsTellsNoReturnThatItIsUnknown failed without that.

**Between cells.** Such a node could still tell another cell, or an editor, that it had nothing. It now first waits until its watch has passed the store's present revision (`intake.Node.CatchUp`),
which the store marks in the watch when it is asked to. That writes nothing. TestANodeWhoseCatalogueLagsTellsNoOtherCellThatItHasNothing failed without that, and
TestAWatchHasCaughtUpOnlyOnceItHasToldAllThatWasSaved has the waiting itself. A node that is over 4 s behind answers that it cannot tell, and is asked again.

**Run again.** `scenarios/extra/forgotten-opening.toml` exited 0 on seeds 11 to 15, once each.

**Found by** the outside review of 2100203, where it looked at the line, faults and the newsroom.
