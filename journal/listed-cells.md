# The root lists the cells

**The problem.** "Unknown" needs a no from every cell, so a node must know them all. It inferred them: from the roster, its own file, a register in the spool, meetings between
cells, and tenancies in the archive. Each of those mended the last ([213](bugs/bug-213-unknown-too-soon.md)). A cell that was restored from before another began, with that other off the roster, still had the
very disks and views of a service that never had it. And a new cell 0 could not tell whether it was the first ([705](bugs/bug-705-a-new-cell-could-not-go-back.md)).

**The change.** Adding a cell already takes the root, so the root now signs the list, at the end of the charter. Authorities and sources keep the latest charter, and no restore takes it back.
A standing only rises, from unlisted to serving to retired, so two copies of the root merge by taking the higher. The register (413 lines), `wick.meet/1`, `wick.forget/1` and `Recall` are gone.
The list takes at most 65 bytes, and fits under the old limit on a charter's size, so earlier authorities carry it. The choices below were argued, and not measured.

The view gives no source a node whose cell the published list lacks. So a cell has no session before it is listed, which is what the meetings were for.
Nor does a source guess any longer, after two minutes, that a cell which is off the roster is gone. It waits until the charter says so.

## Keys that have no list

| option | |
| --- | --- |
| take it as cell 0 alone | Wrong for a service of several, and no file shows which kind a service is: a cell's key file may be older than the next cell. |
| go on reading the register | It keeps the mechanism, and 213 with it. |
| let `wick network init` or `join` sign a first list | A folder knows only its own cell and its guests. A list with a cell missing is worse than none. |
| serve, and say that the list is incomplete | Built first, and still so for other services. But a newsroom whose operator missed the step kept a mistyped or deleted codename waiting with no word. |
| have `finish-upgrade` refuse | It comes when the service is already paused, and the root may be in a safe. A restored backup, or a new cell on old keys, never runs it. |
| have a desk refuse to start | Built. `wick network init` and `lanternpost-desk check` refuse first, while the earlier release still serves. Keys whose certificates have run out are let through: no source can come, and their root may be lost. |

A node that holds the root could have listed its own cell, which would have spared the simple way one command. But two that start together sign lists of which neither has the other, and a card signed from the untouched root drops both.

## Slips

- **A cell is left out.** Its nodes refuse and say why. The others still count any cell that has a certified node on the roster, or that they remember, so they wait for it.
- **The wrong cell is retired.** The root may be offline, and cannot check. A spool's key follows from its cell's number, so to refuse such a cell would lose its data for good. So retirement only ends the waiting:
  the cell serves, closed, while it runs. Only a new spool is refused the number.
- **A list is taken for a card.** Earlier authorities order charters by the serial, so a list must raise it. The card therefore has a serial of its own, or a root that had only listed a cell would win with an old card.

## The level of a new cell

Every new spool starts at the oldest level, marked as new in the record of levels. Without the mark, an empty spool of an earlier release would finish its own upgrade.
One answer from a cell that is not new is enough, where the meetings needed all: no cell rises before every node knows the level. If every listed cell is new, they rise to the newest.

**Cost.** A service that is founded with several cells takes no session until all have started, where cell 0 used to begin alone. A retirement takes the root, and a restart of one node.
