# 1077: *All that match* acts on an incomplete list, and reports no miss

**Found by** the outside test of sealing.

**How it showed.** With the bucket down, a search found one of two conversations. *All that match* marked that one, and said only that it was done.

**The cause.** `selected` looked at `Silent`, and neither at `Incomplete` nor at `Next`, which is set when a search runs out of time or has over 2,000 rows.

**The fix.** The act reaches what was found, and the inbox then says that more may match. With nothing found it is refused in the same words. Refusing it always was the other choice: one entry that is lost for good would then keep editors from ever clearing a flood.

**The test.** `TestAllThatMatchSaysThatItsListWasIncomplete`.

**The cost.** None.
