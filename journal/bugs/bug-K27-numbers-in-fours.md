# K27: a search misses an IBAN, and a short word with a footnote

**Found by** the test of other inputs.

**How it showed.** `DE89370400440532013000` missed the same number in fours, and `US` missed "US²".

**The cause.** Only groups of three were joined, and a power after one or two letters became part of the word.

**The fix.** A word with eight digits or more is sought both whole and in fours, however it is typed. A power is a part of a compound. Desks make their sketches again. That `plan` finds "plane" stays: it is the price of plurals in an unknown language, and quotes avoid it.

**What lost.** To join groups of four in the text. An IBAN's groups may have letters, and its last is short.

**The test.** `TestASearchFindsGroupsOfFourAndWordsWithFootnotes`.

**The cost.** After the upgrade an unsealed desk searches slowly until it has its sketches.

## A final e

`plan` found "plane", since both were cut to one root. The root now only chooses what to read. A word then matches if it is the one typed, or if one of the two is the other with s or es, or with ies for y.
So sketches stay as they are, and an editor's index is flattened again from its own phrases. Test: `TestAWordFindsItsPluralAndNoOtherEnding`.

`facture` no longer finds "facturées", which is a participle, so that pair in `TestSearchIgnoresAccentsAndPlurals` became `facturee`. `plan` still finds "planes", its plural in Spanish.
To match exactly and offer the rest by a link was not built: the manual promises plurals, and a missed tip costs more than a second row.
