# 407 and 460: a slower node never got its turn at the seats

**How it showed.** With one node of three 50 ms away, 10 of 18 sources were neither let in nor refused in a minute. With every disk slow, returns missed their minute (seeds 1015 and 1120).

**The cause.** The ledger was one entry. A turn read it, waited for a commit on the fence, and swapped it, and any other node's write lost it the turn. Also (460), 3a7307e widened that entry, and could not read one that 2100203 had written.

**The fix.** Each shard has its own entry, which its owner writes behind its fence. A turn claims its seats with that one commit, reads the ledger as of that commit, and keeps the claims that still fit. So the limit is still exact, and no turn can be lost. A retirement is one swap that depends on every entry. Letting a loser claim the next turn had been tried: it made turns fair, and no shorter.

**The test.** `TestANodeThatIsFurtherAwayGetsItsTurnAtTheSeats`, `TestClaimsThatAnotherNodeMadeFirstAreTakenBack`, `TestALedgerOfOneEntryIsCarriedOver`.

**The cost.** A new format, with a version and a sample, and up to 60 more keys. The old entry, of either width, still holds the operator's order, and the count of any shard that has no entry yet. While nodes of an earlier commit run beside these, the limit is not exact.
