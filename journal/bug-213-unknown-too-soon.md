# 213: a codename was called unknown by a node that could not tell

**How it showed.** After a salvage had lost a line, a return was told "unknown" until the node had read its catalogue.

**Cause.** Only the catalogue shows that a line is lost. 3a7307e had returns wait while it is being read. But not before the reading had begun; an editor was still told "not found";
and a beginning still took the codename, which made two conversations with one ID.

**Mend.** All three wait until the catalogue is whole, from the moment that a desk starts (`Config.Watched`). TestALostLineIsNotTakenForAnUnusedCodename failed without that.

**Cost.** While a desk reads its catalogue, the new conversations that it owns are not listed, though their tips are saved and acknowledged. A request there for a conversation that does not exist waits.

## A cell that is off the roster

A cell that was taken off the roster unretired was forgotten, so the others called its codenames unknown, and their sources began again. A node now remembers every cell until it has seen it retired,
and takes it to be down. TestACellThatLeavesTheRosterUnretiredIsOnlySilent failed without that.

**Cost.** Meanwhile every return with a codename that no other cell has waits, as when a cell is down. A cell that is lost for good is forgotten by hand: [deploy.md](../docs/deploy.md#cells).
A desk that is first started while the cell is off the roster has never heard of it (TestACellThatLeftTheRosterIsKnownToANodeThatStartsLater, marked).

**Attacked.** Remembering cells made it matter that one could stop being retired: a view has no report from a node that is revoked or uncertified, or that restarted authorities never heard. Once off the roster,
such a cell would be waited for without end (431). A retired cell now stays so until a node of that number works, or a new one is listed. TestARetiredCellStaysSoWhenItsReportsAreGone failed without that.
The manual now also says that the first backup after a cell is forgotten fails, to keep that cell's only copy ([104](bug-104-forgotten-cell.md)).
