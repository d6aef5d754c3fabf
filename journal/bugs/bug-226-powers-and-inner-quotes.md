# 226: `m2` no longer found "m²", and a phrase with curly quotes in it fell apart

**How it showed.** After the fix for [218](bug-218-search-missed-pasted-words.md), `m2` and `"500 m2"` missed "500 m²". And `"“Win a prize”"` also found "win the bid, a real prize", which *All that match* would have taken with the flood. The build before had both right.

**Cause.** Every raised digit was taken for a footnote, and every curly quote for a plain one, even between plain ones.

**Fix.** A ² or ³ after just one or two letters belongs to them. Between plain quotes, curly ones are punctuation.

**Test.** `TestAPowerIsPartOfItsUnit`, `TestAPhraseMayHaveCurlyQuotesInIt`.

**Cost.** `US` misses "US²", as it did before 218.

**Not a bug.** A quote that is never closed, such as the » of a pasted menu, begins a phrase, as a plain one does. What was pasted is still found.

**Found by** a tester of the fix for 218, on the real programs.
