# 692: a document that was cut off was taken for a deleted one, and erased

**How it showed.** A source was killed partway through a document. The conversation was deleted, and a second device began it again and sent another document, which an editor deleted.
The first device reconnected, erased its copy, showed it as no longer on the servers, and exited with 0. The newsroom never had all of it. 201882ef sent it again.

**Cause.** [735](bug-735-a-deleted-document-went-again.md)'s fix went by the number once the offer was acknowledged. A conversation that begins again uses the same numbers, in the same era.

**Fix.** Every byte must have been acknowledged, so the document did arrive, whichever one has its number now.

**Test.** `TestADocumentThatWasCutOffIsNotTakenForADeletedOneOfItsNumber`, which fails without it. The first case now passes on the real programs.

**Cost.** Most of 735 is open again, as [792](bug-792-a-deleted-document-that-was-never-acknowledged.md). A deleted document that comes twice is the lesser harm.

**What was considered.** A return has nothing that tells a conversation from one that began again. Its words can be the same, and its times are another clock's, and soon only days.

**Attacked** on the real programs, each time with a second device whose document took the number and was deleted. The test fails without the fix.
The first device's document was sent again, and verified, in the first case; when it was cut off by the other's return, with and without the conversation's deletion; and when every byte was acknowledged and a restore lost it.
No document that had not arrived was dropped. One that was verified with its receipt unheard, and was then deleted with its conversation, is not sent again, where 201882ef sent it.

Not tried: every byte acknowledged and nothing filed, as when a refusal is lost on its way, or a session is turned away.

**Found by** a tester of the source's program, on the real programs.
