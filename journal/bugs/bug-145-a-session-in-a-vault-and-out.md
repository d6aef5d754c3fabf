# Bug 145: one lost sector had a packed conversation hidden, and then overwritten

**How it showed.** Sectors of a desk's database were blanked at random under load, and it was salvaged. In 2 of 14 rounds a listed conversation did not open. One of them was then replaced by a conversation of four documents, and its 84 other entries were gone.

**Cause.** Packing puts a session in a vault and deletes its keys. The salvage had undone some of those deletions. A session that has a key for its tomb or its state was not looked for in its vault.
So it seemed to have no head, got one afresh, and was packed in place of the sound one.

**Fix.** A session that is loaded from its keys is taken out of its vault too, if it is there (`reunite`, in `intake/vault.go`). A record that is in both places keeps its key's value.

**Test.** `TestAPackedSessionIsWholeThoughASalvageHasBroughtBackSomeOfItsKeys`, which fails without it, in both its cases.

**Cost.** One more read, of a vault, whenever a session is loaded from its keys. Not measured.

A salvage could also leave a session in two vaults: [147](bug-147-half-of-a-split.md).

**Found by** a tester of the fixes for salvage, on the real programs.
