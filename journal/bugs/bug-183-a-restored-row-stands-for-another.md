# 183: a row that a restore brought back stands for another conversation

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

**A request that waits.** One that names no version, and comes while the restored cell holds the old conversation back, waited until the other cell was up, and then deleted the new one. A script that retries after each 503 is nearly always waiting so.
A desk of that cell now holds such a request to the conversation that it lists, and answers 409 if the ID changes hands meanwhile. The deletion of a document goes the same way, at the cost of a round trip.
`TestADeletionThatWaitsForARestoredConversationSparesTheOneInUse` fails without that. Nothing is remembered, so a script that did mean the new one is served when it asks again.

**Considered, and not built:** to refuse such a request only where the ID has been reused, and the caller cannot have seen the new conversation. No desk knows either.
A deletion leaves nothing behind, on purpose, so the new conversation is like a first one. And nothing records who was shown what: the audit log has no IDs for a list, and a token is good at every desk.
A desk could remember what it has itself shown, until it restarts. But it would then refuse a sound script that reads at one desk and deletes at another, as the outside review's record does, and still miss one that read the old row elsewhere.
To do better, every list would have to be written to the cluster, or desks ask each other, which is a new format or a new protocol.

**Still open** for a script that gives none, and asks once the ID has changed hands, or at a desk of another cell: `TestADeletionThatNamesNoVersionSparesTheOneInUse`, marked. Its request is byte for byte that of a script which means the new conversation, so a desk can only serve both or refuse both.

**Attacked**, on the real programs. Three desks went forward, back and forward again, and finished, under five sources of the earlier build and some 1,400 changes that named no version. Nothing was lost or wrong.
Each program restored the other's backup of level 3, and the earlier refused one of level 4 plainly. With two cells it gave [605](bug-605-an-upgraded-desk-deleted-another-conversation.md) and [705](bug-705-a-new-cell-could-not-go-back.md).
By reading, an owner that still runs the earlier program judges the assignee of a `PATCH` by the list of editors that the same `PATCH` replaces.

**Attacked** again, for a request that waits, on the real programs: two cells, and 26 conversations that had changed cells since the backup. A deletion, a document's deletion and a mark as spam each got 409, and were let through when asked again.
A `PATCH` with a `length` still reached the new one: [645](bug-645-a-waiting-mark-as-read-hid-a-new-tip.md). A reply that names no version and waits so still goes to the new conversation, which has the same codename.
That is left, since a 409 would tell a script whose reply was saved in the other cell to send it again under a new `id`.

**Found by** a tester of the fix for 234, on the real programs.

**Mended** with [permanent names](../permanent-names.md). An ID never passes to another conversation, so a request for the old one is a 404, with or without a version. `TestAnIDNeverNamesAnotherConversation`.
