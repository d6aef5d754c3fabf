# 3423: Firefox sent bytes that the review had never seen

Found by the outside test of what a sender is told. A file that was saved again at the same size during its review went with invisible characters, of which the review had found none.

**Cause.** Only the terminal's documents were hashed. The page left it to the browser, as in 3421.

**Fix.** `source.NewChangeable` hashes what is inspected and compares that at the end of the copy, for the terminal and the page alike.

**Test.** Firefox's step in `kept.test.js`.

**Cost.** The page reads each file once more, and takes its SHA-256 twice more.
