# K74: the safe could be made to take a conversation from its readers

**Found by** [the attack on sealing](../sealing-attacked.md).

**How it showed.** An editor who is shut out signs a rival audience that names only himself, enrols a new laptop, and shows the safe that history. With no `--hand-over` the safe named his new key, and the source obeyed.

**Cause.** The safe cannot know which audience stands, and its entry held whichever did.

**Still open.** A fix was tried in 7da228fa, and undone before any release had it.

**The attempt.** Without `--hand-over` the safe's entry was a *replacement*, which named the key twice. Sources and editors took that only if it shut out no named editor who could read. The safe signed one only if every key that it saw named was former. It did not help where all true readers had gone, with `--hand-over`, or at a source of an earlier release.

**Why it was undone.** It assumed that sources and editors know the same audience, and after a restore they need not. The outside test of the editors' program showed that with no attacker. An editor has a conversation alone, and adds a colleague after the backup. The source hears of it, but the colleague's laptop is off. His laptop and the desk are lost, the backup is restored, and he recovers at the safe. His program and the desk took the replacement. The source, whose audience still named the colleague, refused it, hid each of his replies, and sealed no new tip to him. Neither `--hand-over` nor setting the readers mended that, since the safe now saw him admitted and signed no other audience. That is a lasting wrong answer after ordinary faults, while K74 takes a hostile editor who has a desk.

**Left to try.** To a source, a history that a restore has cut short looks like a doctored one. So a replacement needs a way out: with `--hand-over`, the safe could sign a full entry whenever the standing audience is a replacement, or the source's latest entry has a lower serial, and the editor's program could tell of that state.

**Test.** `TestTheSafeTakesNoConversationFromItsReadersUnasked`, marked as expected to fail.

**What lost.** A memory in the safe: it has never seen the true audience either. Wanting `--hand-over` for every lost laptop: that gives far more, and would become a habit.

**Ended** by [one signed record](../one-signed-record.md).
