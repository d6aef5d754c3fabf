# 183: a row that a restore brought back stands for another conversation

Mended for the pages, and for scripts that name a version.

**How it showed.** As in [182](bug-182-a-row-deleted-another-conversation.md), but with a request that names only an ID. The API's `DELETE` of the old conversation, which the restored cell listed, deleted the one in use.
By reading, a label or a mark as spam from that row lands there too.

**Cause.** An ID follows from the codename. A restored cell lists the old conversation under it until every other cell has answered, and a request is carried out only after that.

**Fix.** A conversation gets a random mark when it begins, which returns, spares and blurring all keep. The mark is half of its *version*; [176](bug-176-a-change-that-was-given-up-at-another-desk.md) has the other.
Every row, form and link names the version that was shown, and the API's `PATCH` and `DELETE` may. The owner refuses a request that names another conversation's, in the step that would serve it.
That covers the siblings too: replies, notes, restrictions, a document's deletion, downloads, the marking of a page as read, and the documents of an export that is under way.

**Tests.** `TestADeletionOfWhatARestoredCellListedSparesTheOneInUse`, whose deletion now names what was listed, and `TestNoActReachesAnotherConversationUnderTheSameID`. Both fail without the owner's check.

**Cost.** The spool is level 4: a head has up to 18 more bytes. One of level 3 is read as it is, and goes by its time of opening, as in 182.
A reply from a page takes one more round trip, with no write.

**What was considered.** The time of opening needs no new format, but two conversations of one day have the same once they are blurred. To list nothing that is held back would empty a restored cell's inbox.

**Tried, and undone:** refusing a `PATCH` or a `DELETE` with no version. That broke every script there is, the outside review's record among them, against the rule that the API only gains.

**Still open** for a script that gives none: `TestADeletionThatNamesNoVersionSparesTheOneInUse`, marked. Its request is byte for byte that of a script which means the new conversation, so a desk can only serve both or refuse both.

**Attacked**, on the real programs. Three desks went forward, back and forward again, and finished, under five sources of the earlier build and some 1,400 changes that named no version. Nothing was lost or wrong.
Each program restored the other's backup of level 3, and the earlier refused one of level 4 plainly. With two cells it gave [605](bug-605-an-upgraded-desk-deleted-another-conversation.md) and [705](bug-705-a-new-cell-could-not-go-back.md).
By reading, an owner that still runs the earlier program judges the assignee of a `PATCH` by the list of editors that the same `PATCH` replaces.

**Found by** a tester of the fix for 234, on the real programs.
