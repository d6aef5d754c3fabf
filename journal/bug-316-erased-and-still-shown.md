# 316: erasing left a running program showing the conversation

**How it showed.** Ten seconds after `lanternpost erase` another process still showed the tip, and *Reconnect* brought it all back to the disk with no codename.

**The cause.** An idle session writes nothing, so it never learnt.

**The fix.** Whatever shows or changes the conversation first looks whether its folder is still there, and locks if not. A reconnection looks again before it finishes.
The page then forgets the draft and any documents under review, and the terminal wipes its screen and ends.

**The tests.** `TestErasingLocksAProgramThatIsRunning`, which fails without the fix, and the ends of `TestSecondThoughtsHold` and `TestAPipeIsToldWhatBecameOfAllThatItAskedFor`. The first case now passes.

**The cost.** Two looks at the disk for each view. A program with no tab open, or a terminal that waits for a yes or a no, learns only when it is next used.
