# Bug 409: one unreadable sector hung a start and `salvage`

**How it showed.** On ext4, with one block of the database giving EIO, neither had returned after 20 s, and neither said anything.

**Cause.** The file was mapped with `MAP_POPULATE`, and Linux tries a failing page for ever inside that call.

**Fix.** The file is read ahead with ordinary reads. Any error is damage, even under a free page, since etcd maps the file in the same way. If one of the two heads cannot be read, the other is read without bbolt, and a salvage loses nothing.

**Test.** `TestABadSectorInTheDatabaseIsDamageOnlyUnderARecord`, under a record, a head and a free page. It needs root.

**What that left.** A lone node with a bad sector under a free page or a head did not start, though it had lost nothing. It now copies what can be read to a new file, if its log, its records and its sum are all sound. The copy takes the database's place once it has passed the same examination (`badsector.go`).

**Cost.** That start needs room for a second database. A bad sector under a record, or in the log, still takes a restore.

**Found by** the outside review of 2100203, where it looked at the store.
