# 191: the live desks accepted a reserved bucket that a rehearsal had used

**How it showed.** By reading [495's fix](bug-495-a-reserved-tenancy.md), which made it. A restore that is run twice onto a rehearsal's own bucket leaves a reservation there, and the rehearsal never takes that over.
If the live desks were then given that bucket by mistake, they accepted it, and would have put new documents where they are thrown away.

**The cause.** No reservation shut a cluster out, whoever had used the bucket since.

**The fix.** A restored cluster that finds a reservation puts `mark-N-visited` beside it. A cluster that has had its tenancy refuses a reservation with that. It is a part of its own, so that it cannot overwrite a `take-over`.

**The test** is a step of `TestARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives`, which fails without it.

**The cost.** One more small read with each check of the mark, while there is a reservation.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
