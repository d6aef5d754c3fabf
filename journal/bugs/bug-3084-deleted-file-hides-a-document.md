# 3084: Deleting an editor's file hid the source's document from *With documents*

**Found by** the outside test of the newsroom's logic.

**Cause.** The count of documents was the uploads less all deletions, of editors' files too.

**Fix.** `Shredded` must rise at any deletion, since indexes go by it. An editor's file now adds 65,536, which is more than a conversation can have of documents, and the count takes off only the rest. A field of its own would have needed a new level of the spool.

**Test.** `TestDeletingAnEditorsFileLeavesTheSourcesDocumentCounted`.

**Cost.** None. A count that is wrong already is put right when an editor next marks or files that conversation.
