# 407: a slower node never got its turn at the seats

**How it showed.** With one node of three 50 ms away, 10 of 18 sources were neither let in nor refused in a minute. With every disk slow, returns missed their minute (seeds 1015 and 1120).

**The cause.** The ledger was one entry. A turn read it, waited for a commit on the fence, and swapped it, and any other node's write lost it the turn.

**The fix.** Each shard has its own entry, which its owner writes behind its fence. A turn claims its seats with that one commit, reads the ledger as of that commit, and keeps the claims that still fit. So the limit is still exact, and no turn can be lost. A retirement is one swap that depends on every entry. Letting a loser claim the next turn had been tried: it made turns fair, and no shorter.

**The test.** `TestANodeThatIsFurtherAwayGetsItsTurnAtTheSeats`, `TestClaimsThatAnotherNodeMadeFirstAreTakenBack`. Seeds 1015, 1120 and 1150 passed, standing still for at most 51, 31 and 30 s of the 60 allowed: one run each, at a load of about 100 on 32 cores. Second runs of 1015 and 1120, with later mends, gave 35 and 37 s.

**The cost.** A new format, with a version and a sample, and up to 60 more keys. It comes with level 3 of the spool, which refuses earlier ones. An opening still waits for one commit on the ledger; seats claimed in advance would spare it that.

**Attacked.** A handover in mid-turn gave way: [461](bug-461-seat-in-a-shard-handed-over.md). After that, 16 sources came and went at five seats for 100 s, while a node was stopped and started 19 times. Of 219 sessions no more than five were open at once, no dial ran out of time, and the ledger ended at nothing. The lab's short `flood`, `budgets` and `siege` pass.

**Found by** the outside review of 2100203, where it looked at faults.
