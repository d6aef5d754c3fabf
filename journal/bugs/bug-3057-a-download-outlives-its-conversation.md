# 3057: A script never ended if its file's conversation was deleted

**Found by** the outside check of the record. It showed "Being fetched" for ever.

**Cause.** `deny` stopped the uploads, and not the downloads.

**Fix.** It stops each download that is not whole, and no other can begin. The script then fails, since its file has not come.

**Test.** `TestAPipeSucceedsOnlyIfItsFileHasCome`.

**Cost.** None.
