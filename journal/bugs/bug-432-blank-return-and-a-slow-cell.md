# 432: a return to a blank conversation never got past a slow cell

**How it showed.** On the real programs, with every sync of another cell held up by 300 ms, three returns to conversations in which nothing had been said were still waiting after 90 s. One with a tip took 7 s.

**Cause.** Since [102](bug-102-empty-twins.md) such a return asks the other cells whether they have a twin. The first asking allowed 2 s, after which the cell counted as silent. The second allowed 8, but came before any probe had cleared that.
An editor's request goes on asking. A job gave up there, and began again with the first.

**Fix.** A job allows the whole time at once.

**Test.** `TestAReturnToABlankConversationWaitsForASlowCell` failed without that. The three real returns then took 12 to 14 s.

**Cost.** Just after a cell has gone down, such a return waits up to 6 s longer before the first session is hailed.

**Slower still.** A cell that fails even the probe, as at 600 ms, counts as down, and was never asked. Now a job that has hailed the first session asks it all the same.
Only 16 jobs of a node's 128 do so at once, since each holds its place for 8 s if the cell is dead. `TestAReturnToABlankConversationGetsPastACellThatIsTooSlowForAProbe` was marked.
On the real programs, at 600 ms, the three returns took 23 to 24 s. While a cell is dead, a return whose first session answers the hail can wait up to 8 s longer.

**Tried before.** Giving the probe 8 s: at 600 ms all three returns still waited after 90 s.

**Its limit.** A cell that cannot say in 8 s whether it has a conversation is down, and such a return waits for it.

**Attacked.** On the real programs, the other cell was killed, and 22 sources returned to blank conversations. One with a tip still took 4 s, and the 22 were all in within 13 s of that cell's start. At 600 ms three returns took 28 to 36 s.
The fix had raised its test's limit from 30 s to two minutes. The test was not wrong, so the 30 s are back. In five runs under `-race` the wait took 7 to 8 s.

**Found by** a tester of the fix for 102, on the real programs.
