# 316: erasing left a running program showing the conversation

**How it showed.** Ten seconds after `lanternpost erase` another process still showed the tip, and *Reconnect* brought it all back to the disk with no codename.

**The cause.** An idle session writes nothing, so it never learnt.

**The fix.** Whatever shows or changes the conversation first looks whether its folder is still there, and locks if not. A reconnection looks again before it finishes.
The page then forgets the draft and any documents under review, and the terminal wipes its screen and ends.

**The tests.** `TestErasingLocksAProgramThatIsRunning`, which fails without the fix, and the ends of `TestSecondThoughtsHold` and `TestAPipeIsToldWhatBecameOfAllThatItAskedFor`. The first case now passes.

**The cost.** Two looks at the disk for each view.

**Attacked.** A program with no tab open, and a terminal that waited for a yes or a no or for a reconnection, learnt only when next used. They now look each second:
`TestErasingLocksAProgramThatHasNoTabOpen` and `TestErasingEndsATerminalThatWaitsForAnAnswer`. The wait for a reconnection has no test. See also 124 and 156.

**Found by** the outside review of 2100203, where it looked at the source's side.
