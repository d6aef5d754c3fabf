# 712: an interrupted document counted in full towards its conversation's limit

**How it showed.** In a test, a source offered 400 MiB, sent none of it, and returned. The conversation still counted 400 MiB. So after 33 interrupted sendings of 500 MB, further documents would be declined, though the newsroom had next to nothing.

**Cause.** An offer counts at its full size, and only a deletion or a cancellation gave any back.

**Fix.** A document that can never be whole counts as much as arrived of it, and at least 1 MiB. To delete it gives back only that.

**Test.** `TestAnInterruptedDocumentCountsOnlyAsMuchAsArrived`, which fails without it.

**Cost.** One that an earlier desk gave up stays counted in full, even once it is deleted. An earlier desk that deletes one which this has given up gives back too much, though never below zero.

**Attacked** on real desks, with a source built on the library. Forty offers of 500 MiB were cut off by ten returns, and all were taken. So was one more, after those were deleted. The test fails without the fix.
By reading, one that a salvage gives up stays counted in full.

**Found by** a tester of clients and connectors, by reading.

**Ended.** The converter recounts what earlier desks gave up, and a salvage now gives the room back too: `TestADocumentThatASalvageGivesUpCountsOnlyAsMuchAsArrived`, which counted 400 MiB without it.
