# Bug 1210: a phrase or a prefix misses part of a compound

**Found by** the second outside test of the clients.

**How it showed.** `"email du ministre"` missed "l'e-mail du ministre".

**The cause.** Exact text was kept with every joint as a space, and with every joint as nothing, and never mixed.

**The fix.** It is also kept with its joints, each of which may match either. A program indexes an earlier release's rows again.

**The test.** `TestAPhraseOrAPrefixFindsPartOfACompound` and `TestWordsThatStandApartAreNotJoined`.

**The cost.** A text that has a compound takes three lines of the table of phrases, and not two.
