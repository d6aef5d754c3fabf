# 183: a row that a restore brought back stands for another conversation (open)

**How it showed.** As in [182](bug-182-a-row-deleted-another-conversation.md), but with a request that names only an ID. The API's `DELETE` of the old conversation, which the restored cell listed, deleted the one in use.
By reading, a label or a mark as spam from that row lands there too.

**Cause.** An ID follows from the codename. A restored cell lists the old conversation under it until every other cell has answered, and a request is carried out only after that.

**Why it is open.** The request does not say which of the two it means. To list nothing that is held back would close most of the gap, but it would empty a restored cell's inbox, and hide its new tips, for as long as any other cell is down.
Nor would it help a script that has the ID from before the restore. That takes a condition in the API. Neither was built.

**Test.** `TestADeletionOfWhatARestoredCellListedSparesTheOneInUse`, marked.

**Found by** a tester of the fix for 234, on the real programs.
