# 3262: a leader committed its own removal, and a cell of two stopped for good

**Found by** reading, as what was left of 3049.

**How it showed.** The lead returned to a desk while its removal was under way. It committed that and stopped, and its link dropped before the other heard. That one waited for its vote for ever.

**Cause.** The lead was taken from the desk before the removal was proposed, and nothing kept it from coming back.

**Fix.** A leader's gate lets nothing commit from its own removal on. Once a majority has that entry, it steps down, and another commits it.

**Test.** `TestACellOfTwoOutlivesACutAsItsLeaderIsRemoved`.

**Cost.** An election, or a few if that desk wins again.
