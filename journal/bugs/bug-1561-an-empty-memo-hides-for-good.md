# 1561: an empty memo hides a conversation at every restore

**Found by** the test of the last mends to restores. It came with the fix for 1012.

**How it showed.** A conversation was restricted while the bucket was down. The desk went back to 34c37f7a, which wrote the memo empty. After the next upgrade, each restore gave its editor a 404. Nothing was destroyed.

**Cause.** `LatestRestriction` heeds an unreadable part for ever. By reading, so does `Deletions.Unread`.

**Fix.** Open, and not yet tried. It has no marked test.
