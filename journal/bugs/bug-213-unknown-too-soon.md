# 213: a codename was called unknown by a node that could not tell

**How it showed.** After a salvage had lost a line, a return was told "unknown" until the node had read its catalogue.

**Cause.** Only the catalogue shows that a line is lost. 3a7307e had returns wait while it is being read. But not before the reading had begun; an editor was still told "not found";
and a beginning still took the codename, which made two conversations with one ID.

**Mend.** All three wait until the catalogue is whole, from the moment that a desk starts (`Config.Watched`). TestALostLineIsNotTakenForAnUnusedCodename failed without that.

**Cost.** While a desk reads its catalogue, the new conversations that it owns are not listed, though their tips are saved and acknowledged. A request there for a conversation that does not exist waits.

## A cell that is off the roster

A cell that was taken off the roster unretired was forgotten, so the others called its codenames unknown, and their sources began again. A node now remembers every cell until it has seen it retired,
and takes it to be down. TestACellThatLeavesTheRosterUnretiredIsOnlySilent failed without that.

**Cost.** Meanwhile every return with a codename that no other cell has waits, as when a cell is down. A cell that is lost for good is forgotten by hand: [deploy.md](../../docs/deploy.md#cells).

**Attacked.** Remembering cells made it matter that one could stop being retired: a view has no report from a node that is revoked or uncertified, or that restarted authorities never heard. Once off the roster,
such a cell would be waited for without end (431). A retired cell now stays so until a node of that number works, or a new one is listed. TestARetiredCellStaysSoWhenItsReportsAreGone failed without that.
The manual now also says that the first backup after a cell is forgotten fails, to keep that cell's only copy ([104](bug-104-forgotten-cell.md)).

## A node that never heard of it

That memory was each node's own. So a desk that was first started while the cell was off the roster called its codenames unknown. So did a whole cell that had been down, or had not yet existed.

| mend | test |
| --- | --- |
| Each cluster keeps a register of the cells (`intake/register.go`), which a node reads before it serves. | TestACellThatLeftTheRosterIsKnownToANodeThatStartsLater |
| A new cell takes no session until every other has it in its register. Nothing else can tell a cell that is down for as long as the new one is on the roster. | TestANewCellTakesNoSessionUntilTheOthersKnowOfIt |
| Cells learn each other's registers when they meet, which each node does once after it starts. | TestANewCellHearsOfOneThatIsOffTheRoster |

Each test failed without its mend. The first took the place of a marked test in which the new cell had no session, and its only neighbour was down throughout. That is the second's case.

**Cost.** A new cell waits for every other, and its nodes take up to 10 s longer to start meanwhile. Cell 0 never waits, so a service must begin with that, or be told to forget it. A cell that already has sessions does not wait either.
A lost cell is now forgotten by a command, `wick cluster forget` (TestACellThatIsLostForGoodIsForgotten), since deleting a node's file no longer does it. The store has one more key, and there are two more calls, `wick.meet/1` and `wick.forget/1`.

## A backup that is older than the other cell

A cell may be restored from such a backup while that other is off the roster. Its register then lacks it. But the archive is not taken back, and has a tenancy for each cell that has used it.
A restored cell now reads those, puts each that has not retired in its register (`intake.Node.Recall`), and calls no codename unknown until it has.
`TestARestoredCellLearnsFromTheArchiveOfALaterOneThatIsOffTheRoster` failed without the reading, and without the wait.

**Cost.** Each node of a restored cell makes some 256 small reads, once. While the archive is down after a restore, a return with an unused codename waits too, though not for an archive with no mark.
A cell that was forgotten keeps its tenancy. So a restored cell whose backup has never heard of it takes it to be down, until it is forgotten again. There is one more exported method.

**What failed.** At first it insisted on a mark, so a cell that had never made one never ended its checks. The tests of salvages caught that.

**What is left.** If the archive is lost too, or there is none, it learns of the other only once it has met a third cell, and by reading may answer in the moment before.
With no third, its disks and its views are exactly those of a service that never had the other cell. `TestARestoredCellKnowsOfALaterOneThatIsOffTheRoster` is marked for that.
That shows only that no rule can tell from what is kept today. To have the authorities remember cells takes a new form of views, and so of the link.
To ask the operator at each restore would hold back every newsroom that has no archive, though it has only ever had one cell, for a word that can be as wrong as the roster. Neither was built.

**Attacked,** on the real programs. With one desk and with three, and with a bucket that took 1.5 s over each request, the return waited and the editor got a 503. Putting the cell back ended that, and so did `forget`.
But the restored conversations did not wait for the recalled cell: [790](bug-790-a-recalled-cell-was-not-waited-for.md).
And a later cell is not recalled if the backup has its number as retired or forgotten. Its codename was called unknown, with `/healthz` green (one run): see below.

## A later cell with an earlier one's number

**Mend.** A restored cell recalls every tenant that the archive does not have as retired, whatever its register says. A node does so only once, or it would undo an operator's forgetting.
`TestARestoredCellLearnsOfALaterOneWithTheNumberOfOneThatWasGone` failed without that. `TestARestoredCellServesOnceALostOneIsForgottenAgain` holds the way out.
On the real programs, the first case then had the return wait and the editor get a 503, until the cell was put back (one run).

**Cost.** A forgotten cell keeps its tenancy. So after each later restore or salvage it counts as down, and the earlier conversations are held back, until it is forgotten again. The status names it. Their tips are saved meanwhile.
So does a cell that retired without leaving word in the archive, as one does that was restored and never took over. A desk that starts before the restore's checks have ended recalls them anew.

**Not taken.** To have the backup say which tenancy was forgotten would spare that, and takes a new key in the spool. To mark a forgotten cell's tenancy as retired would let a new cell delete its documents with no `take-over`.

**Attacked** on the real programs, with three desks and a bucket (one run). One cell was forgotten and one retired, and the third was then backed up and restored. Only the forgotten one was recalled, and the earlier conversation gave a 503.
One `forget` ended that at all three desks, and it outlasted their restarts. The status names such a cell, but says only to start its nodes: that it may need forgetting is in the manual.

**Found by** the outside review of 2100203, where it looked at the project's own admissions and the line.

## Closed

The root's charter now lists the cells, and the register, the meetings and the recall from the archive are gone: see [listed-cells](../listed-cells.md). `TestARestoredCellKnowsOfALaterOneThatIsOffTheRoster` has lost its mark.
