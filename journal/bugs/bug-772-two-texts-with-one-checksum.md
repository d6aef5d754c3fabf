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

**Attacked** again, on three real desks, twice. With the message in the archive the other text got 409 and the retry its position, at every desk and with each killed in turn. Nothing was delivered twice.
While the bucket hung, a new message took 0.06 s and a retry 5.1 s. A retried batch of 16 got one 503, and its answer after 25 to 30 s.
What is open lasts longer than the outage: a failed read is remembered for the minute and a half too, and the other text was answered as saved 3 s and 12 s after the bucket was back.
To forget it sooner would keep such a batch from ever being answered.

**A second reader** of the marked test: the old one lives on unmarked, demands the same refusal and more, and fails without the fix, so it is as strict. The new one takes any error, which is right while nothing can tell the two texts apart.

**Found by** a tester of clients and connectors, on the real programs.

**Mended** with [permanent names](../permanent-names.md). A mark has a keyed hash of 62 bits, so the archive is not read. `TestAnIDIsTakenByATextWithTheSameChecksumWhileTheArchiveIsDown` has lost its mark.

**A message from before level 5** has only its CRC-32. If that matches, the desk that was asked reads the history and compares the texts, and fails if the archive is down.
`TestAMarkFromBeforeLevelFiveTakesOnlyItsOwnText` failed before that. The converter could not do it, since the texts are in the archive.
