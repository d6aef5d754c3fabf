# K74: the safe could be made to take a conversation from its readers

**Found by** [the attack on sealing](../sealing-attacked.md).

**How it showed.** An editor who is shut out signs a rival audience that names only himself, enrols a new laptop, and shows the safe that history. With no `--hand-over` the safe named his new key, and the source obeyed.

**Cause.** The safe cannot know which audience stands, and its entry held whichever did.

**Fix.** Without `--hand-over` its entry is a *replacement*, which names the key twice. Sources and editors, who know the true audience, take that only if it shuts out no named editor who can read. The safe signs one only if every key that it saw named is former, which is for good, so readers agree whenever they judge it.

**Test.** `TestTheSafeTakesNoConversationFromItsReadersUnasked`.

**Cost.** If a named colleague has only left the team, writing again takes `--hand-over`. A program of an earlier release takes a replacement as it took any entry of the safe's. A conversation whose true readers have all gone can still be taken so.

**What lost.** A memory in the safe: it has never seen the true audience either. Wanting `--hand-over` for every lost laptop: that gives far more, and would become a habit.
