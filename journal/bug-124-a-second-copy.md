# 124: after a second copy of the program, a tip was swept away

**How it showed.** A second copy reconnected and was closed. The first then resumed in a subfolder that the settings no longer named, and the next unlocking erased its unsent tip.

**The cause.** A program acted on the settings that it had read when it was unlocked. So it would also have dropped a constant pacing that the other copy had chosen.

**The fix.** Before a reconnection or a change of pacing, and again before a new session is adopted, the settings are read. If they have changed, the conversation is locked.

**The test.** `TestAProgramNeverActsOnSettingsThatAnotherCopyHasChanged`, which fails without the fix. The first case now passes.

**The cost.** The codename must be typed again. There is no lock between that reading and the saving, so two copies that finish reconnecting in the same instant are not kept apart.
