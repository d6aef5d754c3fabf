# 2011: a converted disk that comes late passes for another history

Mended. It was found on the real programs, from 5bf3af76 to 31e05cb7, with a sealed newsroom of three desks under load.

The desks were killed, the leader last. Two were converted, and all three started, with the leader's disk not mounted. They served. That disk was then converted and put back.
All three reported two histories, for as long as the test waited. In a Go test the same stops a majority that is serving.
"Two histories" in the manual says that the side which was left out nearly always holds more. Here that side lacks all that was saved since the conversion.

## The cause

The converter applies the whole log, with the writes at its end that were never committed, and multiplies the revision by `ranks`. So the late disk's revision is past the mark of the others' cold start,
and it lacks that mark, which is how `lacksMarkOf` knows a fork. With no conversion those writes stay in the log and raise no revision, and the disk rejoins.
`TestAConvertedDiskThatMissedTheFirstStartCatchesUp` shows the bug, and `TestALeadersDiskThatMissedAStartCatchesUp` is the control.

A first guess was that the rank alone does it. With equal logs the disk rejoined, since the mark came some revisions later.

## The mend

A converted disk records where the converter left it, and how far it was known to be committed. If it has never served, and the cell has started from a disk that had less, the guard counts it as empty: its node sets it aside and joins anew.
That holds only if its committed part is within what the cell started from, and their earlier marks agree. Otherwise it is a true fork, and is reported as before.

Only reporting the committed revision, with the disk kept, lost on paper. The disk's commit index would be ahead of the leader's log, and raft cannot cut a snapshot back.

## Found with it

| | | |
| --- | --- | --- |
| 2012 | A backup's folder with no archive, or with a part missing or cut short, is called restorable. A rehearsal of the restore names the part. | open |
| 2013 | The original's folder was not named, though a node can have several of one day. The advice for a damaged spool left out that converted nodes must first go back. | mended |
| 2014 | If what could not be put right could not be printed, the conversion went on, and succeeded. | mended |
