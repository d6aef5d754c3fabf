# 502: `chat --constant` was ignored for a conversation in the folder

**How it showed.** The tip went with the default pacing, and nothing said so.

**The cause.** Only a new conversation read the flag.

**The fix.** It is saved in the settings before anything is dialled.

**The test.** `TestAPipeIsToldWhatBecameOfAllThatItAskedFor`, which fails without the fix. The first case now passes.

**The cost.** None. The pacing stays on for later visits, as it does after `/pacing`.

**Found by** the outside review of 2100203, where it looked at the source's side.
