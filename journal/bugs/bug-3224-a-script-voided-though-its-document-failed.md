# 3224: A script's `/void` went through though its document had not arrived.

**Found by** the second outside test of the clients and connectors. The newsroom declined the document, and the folder was erased.

**Cause.** `checkVoiding` knew only documents that still had a copy.

**Fix.** It refuses for a failed document too, until `/cancel` gives that up.

**Test.** `TestAScriptDoesNotVoidAfterADocumentHasFailed`.

**Cost.** None.
