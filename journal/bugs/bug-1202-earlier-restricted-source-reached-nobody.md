# 1202: a restricted source from before sealing chose a team, and reached nobody

**Found by** the second outside test of the clients.

**How it showed.** The tip was saved. The team got a 404, and the editor who had the conversation had no key.

**Cause.** The device offered teams, and dropped the restriction. The desk kept it.

**Fix.** Such a conversation has its readers. The device learns that before it seals ([K47](bug-K47-unsigned-restriction.md)), holds back what was meant for a team, and refuses that choice. Where an earlier program has sent such a tip, the editor who has the conversation is told, and can add a member of the team.

**Test.** `TestAnEarlierRestrictedSourceSendsNothingToATeamThatIsShutOut`, which replaces a marked test that expected the team to be let in, and `TestAnEditorLetsInATeamThatAnEarlierRestrictionShutsOut`.

**Cost.** Such a source needs a new codename to write to a team.

**What lost.** Lifting the restriction shows the team the plain history. Two sets of readers in one conversation would need a filter on every log, page, preview and export.
