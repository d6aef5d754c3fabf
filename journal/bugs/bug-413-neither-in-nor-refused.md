# 413 and 005: with the seats full, a newcomer was neither let in nor refused

**How it showed.** In seed 2520 an opening stood still for 66 s. In a slow run of `TestTheLimitIsExactAcrossTheCluster`, four dials ran out of time (005).

**The cause.** A hello was ignored while a seat was kept, one was leaving, or a tenth were idle, and the next hello began afresh. With steady returns one of those always holds. By reading, so it does in that test once it has run for 30 s, since its quiet sessions then count as idle. It also admitted too many once it had run for a minute. That was lawful: in a copy that was held for 100 s, each further admission matched one quiet session that had made way. Its sessions are now `Firm`.

The other tests of 005, `TestCallsAcrossCellsSurviveFaults` and `TestSourcesSpreadOverCellsAndAnyNodeReachesThem`, each have two minutes in all. No stall was found in them: under the race detector they took 27 to 38 s and 12 to 20 s, and the first 112 s beside two proofs of work on six threads.

**The fix.** A shard remembers when it first ignored a source. It refuses after 10 s of that, or after a minute in a flood or while many openings are unfinished.
With only that, seed 2520 still failed, at 68 s: twelve returns to nothing shared six seats, each kept one for 30 s, and each asked for only 4 s after every pause of its source's.
So a return that has done its work keeps its place in the queue for up to a minute, and a session that has been turned away makes way after 10 s.

**The test.** `TestANewcomerIsRefusedInTheEndThoughSeatsSeemAboutToComeFree`, `TestNoNewcomerIsPutOffForEver`, `TestAPaidReturnKeepsItsPlaceUntilAWeakerSessionHasMadeWay`. With seed 2520 given the trial of full seats again, and with seed 2013, nothing stood still for over 21 s (one run each).

**The cost.** A newcomer that would have got in after half a minute may be told to try again. A takeover starts the time again. With the seats full, a source that takes over 10 s to hear that its codename is unknown is failed instead.

**Attacked.** Both tests of the pressure machine fail without their halves of the fix. `TestWhenAFullHouseRefuses` had lost its case of a paid return that is ignored, and has it again, after the longer wait. Seeds above 2017 had changed their shapes when four trials were added, and have their old ones back.

**Found by** the outside review of 2100203, where it looked at faults.
