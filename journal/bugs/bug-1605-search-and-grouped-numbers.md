# 1605: a search went by how a number is grouped

**Found by** the fourth outside test of the clients and connectors.

**How it showed.** `5,000,000` found "5,000". `02079460958` missed "020 7946 0958", and `ID` missed "ユーザーID".

**Cause.** Each group was sought by itself. Only groups of three are joined in a text. The mark that lengthens a kana belongs to no script, and so sticks to a Latin word.

**Fix.** The groups of a number in thousands must be together, and in order, if it was typed with commas or points. The first form did so for spaces too, and the test of this fix found that `Boeing 737 787` then missed a tip with both.

**Test.** `TestANumberIsNotFoundByAPartOfItsGroups`, and the marked `TestATelephoneNumberIsFoundHoweverItIsGrouped`.

**Cost.** None.

**What is left.** The misses, which were not tried. Both change what is indexed, so desks' sketches and editors' indexes must be made again.

**Ended.** A text now also counts as each number of 7 to 19 digits that up to eight of its neighbouring groups make, and a search for such groups also seeks them joined. The long vowel is a word by itself, as each kana is.
Desks make their sketches again. An editor's index has every page's words in order, so it flattens those again when it is first opened, with no desk: `TestAnIndexOfEarlierWordsIsMigrated`.
Matching on the side of the query alone would have needed neither, but no sketch could then rule a conversation out.
