# Bug 1066: a document that is deleted in an outage of the bucket stays in the index

**Found by** the outside check of the record.

**How it showed.** Its name stayed in a colleague's inbox and searches.

**The cause.** A log gave the present state only of documents before the position asked for. At that position it gave an entry that said "unavailable", which the program took as no change.

**The fix.** A log gives a deleted document in place of its unavailable entry, from its record in the spool. The program counts a deletion as fetched only if the log covers all the entries that it has.

**The test.** `TestADocumentThatIsDeletedInAnOutageLeavesTheIndex`.

**The cost.** A log reads the records of all its conversation's documents.
