# 431: a retired cell could be waited for without end

**Cause,** found by reading [213's mend](bug-213-unknown-too-soon.md). A cell is retired by its nodes' reports, which a view lacks if they are revoked, uncertified, or unheard by authorities that restarted.
The cell then counted as open, and so was remembered as down once it left the roster.

**Mend.** It stays retired until a node of that number works, or a new one is listed. TestARetiredCellStaysSoWhenItsReportsAreGone failed without that. It costs nothing.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
