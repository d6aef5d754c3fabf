# 772: another text under the same ID could be taken for a retry

**How it showed.** A reply of `plumless`, and then one of `buckeroo` under the same `id`. The second was answered as saved, and never sent.

**Cause.** A retry was told by the CRC-32 of its text.

**Fix.** The text itself is compared too, while the spool has it.

**Test.** `TestAnIDIsTakenEvenByATextWithTheSameChecksum`, which fails without the fix.

**Cost.** A retry reads one page. An entry that has gone to the archive is still compared by its checksum, since a reply must not wait for the archive.
A program that uses an old ID again by mistake is then not told, once in 2^32 times. A longer checksum would have changed the format of every conversation's head.

**Attacked** by reading, and the first case was run again on the real programs. What is left is open, and `TestAnIDInTheArchiveIsTakenEvenByATextWithTheSameChecksum` shows it. To close it, a retry would have to wait for the archive, or every mark be longer; neither was tried.

**Found by** a tester of clients and connectors, on the real programs.
