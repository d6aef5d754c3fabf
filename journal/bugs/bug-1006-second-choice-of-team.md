# Bug 1006: with no history, a second choice of team reached nobody, or split the conversation

**Found by** the outside test of sealing, and that of the source's pages.

**How it showed.** A source who had written to one journalist came back with no history, and chose another. Each could open half of the conversation. If the first had restricted it, nobody could read the rest.

**Cause.** The device asked, and took any answer.

**Fix.** A desk names the conversation's teams before a return's welcome, and the device refuses any other. It never chooses by that word, which is unsigned. See [the decision](../choice-of-team.md).

**Test.** `TestADeviceWithNoHistoryRefusesAnotherTeam` and `TestNothingGoesToOthersThanThoseOnTheScreen`. The reproduction required that the second journalist reads the message, so it and its control now give no verdict. Its port requires that the second choice is refused with nothing saved, that the first then works, and that the second journalist never sees the conversation.

**Cost.** The tip line is at version 4, and desks still serve 3. Whoever has a codename with no history can learn which team it writes to. A program of version 3, or one at an earlier desk, can still make a second choice, so editors' programs still follow one. Conversations that are split already stay so.
