# The cache and the disk

Bugs 3201 and 3205 have one cause: every check of the spool read the kernel's cache, and took that for the disk. Only the last option was built, so the others' numbers are counted, and not measured.

| option | for | against |
| --- | --- | --- |
| Drop the cache before reading | One call. A hole reads as a torn end. | It throws away the only good copy of a hole that a node has already built on. Mapped pages are not dropped. |
| Write the log's last file again at every start | No direct I/O. | 16 MiB of writes at each start, which a full thin disk refuses. It does nothing for 3205. |
| Make the proof read directly | No second pass. | It follows the tree: 16,384 scattered reads for each 64 MiB. A lone node would stop, and be restored, with a sound copy in its memory. |
| **Compare the two in order, and write again what differs** | 64 reads for each 64 MiB. It writes nothing to a sound disk, and repairs what the bugs have left. | It needs direct I/O, and finds nothing without it. |

The cache could be the one that is wrong. So blocks are written only after the start's examination, or a proof, has found the cached copy sound.

A piece that is being written can differ for a moment. It is read twice, and only then is its writer held up for a third reading.
