# 412: a return waited for as long as the cells were cut apart

**How it showed.** With two sound cells and no link between them, a return that drew the wrong one neither moved nor failed in 70 s.

**Cause.** A cell names another only once that has claimed the conversation. The source left only a cell that had left the view, and only once.

**Mend.** A return that has waited 40 s in a cell that it was not sent to tries the next that works, and so on round the ring (`Status.NextCell`). That also takes it out of a dead cell that is still in the view.
The wait grows by a quarter each time, so that slow cells are not left for ever. TestAReturnFindsItsCellWhileTheCellsAreCutApart has three cells.

The newsroom could have sent the source on sooner. But it would have to know that the source had been sent already, which takes a new hello.

**Cost.** While a conversation's own cell is down and two others work, its return opens a new session at each of those times. With many cells all cut apart, the ring takes minutes.

**Attacked.** Nothing gave way. A return outwaits cells that are all slower than its first patience (TestAReturnOutwaitsCellsThatAreAllSlow), and a newsroom that keeps it moving
does not make a `constant` source dial again (TestASilentNewsroomCannotMakeAConstantSourceDialAgain). A history that comes just as the return leaves was not acknowledged in four runs, so no withheld reply was lost with it.

**Found by** the outside review of 2100203, where it looked at faults and the project's own admissions.
