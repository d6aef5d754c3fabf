# 772: another text under the same ID could be taken for a retry

**How it showed.** A reply of `plumless`, and then one of `buckeroo` under the same `id`. The second was answered as saved, and never sent.

**Cause.** A retry was told by the CRC-32 of its text.

**Fix.** The text itself is compared too, while the spool has it.

**Test.** `TestAnIDIsTakenEvenByATextWithTheSameChecksum`, which fails without the fix.

**Cost.** A retry reads one page.

**Attacked** by reading, and the first case was run again on the real programs. An entry that had gone to the archive was still compared by its checksum.

**Second fix.** The owner has a job read that segment, and meanwhile gives the refusal on which every node asks again. It keeps the hashes of the segment's texts for a minute and a half, in memory. No format changed.
`TestAnIDInTheArchiveIsTakenEvenByATextWithTheSameChecksum` fails without that. Such a retry takes one read of the archive, and up to 5 s for each segment if that hangs. A new message never waits.

**Still open** if the archive does not give the segment: `TestAnIDIsTakenByATextWithTheSameChecksumWhileTheArchiveIsDown`, marked. The checksum is then all that there is, and a true retry has the same.
To refuse both would stop chat while the archive is down, since a script sends nothing more until its retry is answered, and for good if the segment is lost.
`TestARetryOfWhatIsFoldedIsAnsweredWhileTheArchiveIsDown` holds that side. Only a longer checksum would close it, which changes the format of every conversation's head.

**Found by** a tester of clients and connectors, on the real programs.
