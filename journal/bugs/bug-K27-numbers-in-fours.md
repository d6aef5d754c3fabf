# K27: a search misses an IBAN, and a short word with a footnote

**Found by** the test of other inputs.

**How it showed.** `DE89370400440532013000` missed the same number in fours, and `US` missed "US²".

**The cause.** Only groups of three were joined, and a power after one or two letters became part of the word.

**The fix.** A word with eight digits or more is sought both whole and in fours, however it is typed. A power is a part of a compound. Desks make their sketches again. That `plan` finds "plane" stays: it is the price of plurals in an unknown language, and quotes avoid it.

**What lost.** To join groups of four in the text. An IBAN's groups may have letters, and its last is short.

**The test.** `TestASearchFindsGroupsOfFourAndWordsWithFootnotes`.

**The cost.** After the upgrade an unsealed desk searches slowly until it has its sketches.
