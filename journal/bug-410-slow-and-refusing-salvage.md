# Bug 410: `salvage` took hours for one bad header, and refused sound disks

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One look through 18 MiB read 37,685 MiB. | The rest of a long value passed for a count of further pages. | The header is looked at first. | `TestSalvageReadsItsFileOnlyAFewTimes` |
| A disk that is mounted read-only "cannot be opened". | The test for a lock opens the log for writing. | No node runs on such a disk. | `TestSalvageReadsADiskThatIsMountedReadOnly` |
| A blank `key-check` was "another key". | Only an empty one was damage. | So is a blank one. | `TestASmallFileThatGoesBadCanBeSalvaged` |
| So was a garbled one. | It looks just like another key's. | `salvage` goes on if every record opens. A start still refuses. | `TestSalvageTellsAGarbledKeyCheckFromAnotherKey` |
| One bit in `level` was "a newer release". | The file has no checksum. | The spool's own record decides, if it opens and the log does not change it. | the same |

**Cost.** A release reads a later one's disk once before it refuses it, and still changes nothing.
