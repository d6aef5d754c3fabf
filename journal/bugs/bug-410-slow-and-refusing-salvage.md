# Bug 410: `salvage` took hours for one bad header, and refused sound disks

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One look through 18 MiB read 37,685 MiB. | The rest of a long value passed for a count of further pages. | The header is looked at first. | `TestSalvageReadsItsFileOnlyAFewTimes` |
| A disk that is mounted read-only "cannot be opened". | The test for a lock opens the log for writing. | No node runs on such a disk. | `TestSalvageReadsADiskThatIsMountedReadOnly` |
| A blank `key-check` was "another key". | Only an empty one was damage. | So is a blank one. | `TestASmallFileThatGoesBadCanBeSalvaged` |
| So was a garbled one. | It looks just like another key's. | If the key opens every record, in the log too, the disk is sound, and a start writes the check again. | `TestSalvageTellsAGarbledKeyCheckFromAnotherKey`, `TestAGarbledKeyCheckIsMended` |
| One bit in `level` was "a newer release". | The file has no checksum. | The spool's own record decides, if it opens and the log does not change it. | `TestASmallFileThatGoesBadCanBeSalvaged` |

**Cost.** A release reads a later one's disk once before it refuses it, and still changes nothing.

**Attacked.** The first form of the garbled check's fix gave way: see [141](bug-141-a-salvage-with-a-revoked-key.md).

**Found by** the outside review of 2100203, where it looked at the store.
