# Bug 317, on the shelf and in the spool: what a deleted session left behind

**The shelf.** A removed session's row kept its stamps until the row was used again. They are not sealed, and say to the microsecond when a source was online.
A row is now blanked as it is removed: `TestARemovedSessionLeavesNoTimeOnTheShelf`. That costs one write of a row for each session that ends.

**The spool.** A damaged session's state outlived its records. That was mended in 3a7307e, and the case that first showed it passes.

**Attacked.** A power cut could leave a free row unblanked, or rows that the index never had. A start now cuts off the second kind, and blanks the first as it runs: `TestAPowerCutLeavesNoTimeInARowThatNoSessionHas`.

**Found by** the outside review of 2100203, where it looked at the newsroom, the store, the promises and the project's own admissions.
