# Bug 409: one unreadable sector hung a start and `salvage`

**How it showed.** On ext4, with one block of the database giving EIO, neither had returned after 20 s, and neither said anything.

**Cause.** The file was mapped with `MAP_POPULATE`, and Linux tries a failing page for ever inside that call.

**Fix.** The file is read ahead with ordinary reads. Any error is damage, even under a free page, since etcd maps the file in the same way. If one of the two heads cannot be read, the other is read without bbolt, and a salvage loses nothing.

**Test.** `TestABadSectorInTheDatabaseIsDamage`, under a record, a head and a free page. It needs root.

**Cost.** A lone node with a bad sector under a free page must be salvaged, though it has lost nothing.

**Found by** the outside review of 2100203, where it looked at the store.
