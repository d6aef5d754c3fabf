# 1332: in a converted newsroom, restricting and lifting shut out the earlier editors

**Found by** the test of the rule for who may read.

**How it showed.** A source from before sealing chose a team. A member restricted the conversation and lifted that. The editor who had its history then got 404, for good.

**Cause.** The fix of 1008 had the desk drop team 0 at any audience entry or share for another team. Only the editor's program spared conversations from before sealing.

**Fix.** The desk asks one question, `fromBeforeSealing`, both when it lets all editors keep a conversation and when it would narrow it.

**Test.** `TestLiftingARestrictionLetsBackTheEditorsFromBeforeSealing`.

**Cost.** None. No release had the bug, so nothing stored needs repair.
