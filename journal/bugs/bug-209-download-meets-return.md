# 209: a read that met a return called sound things lost

**How it showed.** A download was answered "not found: it may have been deleted", and a read of the history gave sound entries as lost.

**Cause.** Both find the conversation's session and then read its records, which a return takes to another session.

**Mend.** The history's reader was mended in 3a7307e (TestWhatAReturnHasTakenIsNotCalledLost). A document is now missing only if its session still has the conversation after the read.
TestADocumentThatAReturnHasTakenIsNotCalledDeleted failed without that.

**Cost.** One more call, for a document that has no record.

**Found by** the outside review of 2100203, where it looked at the newsroom and the promises.
