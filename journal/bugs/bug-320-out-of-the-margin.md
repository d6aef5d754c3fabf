# 320, in part: the newsroom's words could leave the terminal's margin

**How it showed.** After 38 wide spaces, "Codename:" had a row of its own, like the program's prompt.

**The cause.** A wide character was counted as one column, so the terminal itself broke the line. The name of a document that a return brings back could hold line breaks too.

**The fix.** Every character from U+1100 on counts as two columns. A name stays on its line, and what does not fit goes behind the margin.

**The test.** `TestTheNewsroomsWordsCannotLeaveTheirMargin`, which fails without the fix.

**The cost.** Some lines break early.

**Attacked.** The width was that of the window at the start. It is now measured before each paragraph: `TestTheMarginFollowsTheWindow`.
What is already on the screen when a window is narrowed is broken again by the terminal itself, which no program can prevent.

**Found by** the outside review of 2100203, where it looked at the operator's tools and the source's side.
