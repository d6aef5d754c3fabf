# 3801: a desk that was a little slower or farther than the others never came back once it had withdrawn

**Found by** the outside test of the cell at its limits. A desk whose disk added 60 ms to a sync, or that was 140 ms from the others, served well. After 15 s of starving it stayed out, and failed every check, until it was restarted.

**Cause.** [The verdict](../one-verdict.md) made a desk odd at commits of 200 ms, but well again only under 50. Likewise a desk whose idle waits for a processor were always over 2 ms could never be level.

**Fix.** Its commits need only be under the bar that made it odd. The rest, which doubles, already keeps it from flapping. Its waits keep it out for five minutes of quick commits at most. Both cases were back 17 s after the starving ended.

Comparing with the desk's own earlier waits was not built. A desk that is starved from its start would pass for level as soon as it was idle.

**Tests.** `TestANodeThatWasWellComesBackThoughItIsNotAsQuickAsTheOthers` and `TestANodeThatStaysStarvedSeldomTriesAgain`.

**Cost.** A desk that stays starved tries again after five minutes, and then ever more seldom, down to once in fifteen. A sound desk that always waits twice as long for a processor as the others stays out for those five minutes.
