# Bugs 190 and 290: a salvage brought back a session from before a return that voided the codename

**How it showed.** A source returned and voided its codename, and a salvage undid the deletion of the first session's pages and documents' records.
They became a second conversation, to which the void codename led. Deleting that removed the parts of the sound one's document.

**Cause.** The search for strays ([116](bug-116-salvage-loses-a-head.md)) took a spare for a lost conversation if no card had its ID. A voided conversation has another ID, so the rule of [146](bug-146-an-earlier-session-comes-back.md) did not see it.

**Fix.** A stray is left alone if it names a document or a folded history that a later, voided conversation names too.

**Test.** `TestWhatASalvageBringsBackFromBeforeAVoidIsNoSecondConversation`.

**Cost.** After a restore, each stray that has parts costs a read of the documents' records of every voided conversation that has had more returns. Not measured.

**Limit**, read and not run. A stray that shares no parts still becomes a conversation under the void codename. Deleting it harms nothing.

A first session that is back with its frozen head was bug 290.

**Attacked**, by reading only. If the salvage had also lost the voided conversation's head, that might have no card yet when the stray was judged. The check now waits for the card of each head that it makes again.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
