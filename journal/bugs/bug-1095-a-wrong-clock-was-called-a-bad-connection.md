# 1095: an editor with a wrong clock was told to check the connection

**Found by** the outside test of other inputs.

**How it showed.** Two hours ahead, the program opened nothing, and did not name the clock.

**Cause.** `WatchCard` gave no word of why no view came.

**Fix.** It calls `OnTrouble`, as `Dial` does, and the program shows that. So a bad proxy, certificate or network file is named too.

**What failed.** At first it looked for trouble only after a quiet second. The slow test's clock stands still, so there it never looked. Now each link that cannot be made wakes it too.

**Test.** `TestAnEditorIsToldWhyNoViewComes`, and the slow `TestAnEditorIsToldOfAWrongClock`.

**Cost.** None.
