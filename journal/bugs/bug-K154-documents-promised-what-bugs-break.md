# K154: documents promised flatly what open bugs break

This also covers K155, K158 and K159.

**Found by** the outside reading of the documents against each other.

**How it showed.** `doc.go` said that the service never learns where a source is. The changelog said that no block is used twice, and that a reply follows any outage within seconds.
The manual said that a voiding cannot be undone, that no two conversations share an ID, and that one authority changes nothing. The known issues said otherwise of each.

**Cause.** Each sentence was written with its feature, and was not read again when a bug was found.

**Fix.** Each now names the exception, or points to it. **Only the contradictions are mended.** The promises are unchanged, and the bugs that break them stay open: those of a source's place, K82, 403, 930, 318, K35, K81, K110 and 530.
The threat model's two tables already agreed.

**Test.** None can judge a sentence. The tests of `docs` check the links.

**Cost.** None.

**What is left.** K156, K160 and K161 are promises that the product keeps only in a weaker form, so no change of words mends them.
