# 3421: Firefox sent a file that had grown cut short, with a receipt

Found by the outside test of what a sender is told. On the page that needs only a link, a file that was saved again with more in it after it was chosen arrived as its new bytes, cut to the old size.

**Cause.** The page counted on the browser to fail a read of a changed file. Firefox keeps the size from the choosing, and ends every slice there.

**Fix.** `file.hasItsSize` reads the whole `File` as a stream, before the inspection and after the copy, and the file is refused unless that has the chosen size. Of a file that grew from 80,000 to 91,500 bytes, Firefox gave all through `stream`, `arrayBuffer`, a `Response` and a `FormData`, but one byte for a slice from the last byte on. So the end alone cannot be asked for.

**Test.** Firefox's step in `kept.test.js`.

**Cost.** The browser reads each file twice more, a piece at a time.
