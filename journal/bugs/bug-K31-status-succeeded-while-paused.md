# K31: `status` succeeded while the service was paused

**Found by** a reading of the manual.

**How it showed.** It exited 0 while no source or editor was answered.

**Cause.** A paused node counted as well, so that a script could restart nodes in turn.

**Fix.** Plain `status` fails if a whole cell is paused. `--serving` and `whole`, which are for such scripts, do not.

**Test.** `TestStatusFailsWhileTheServiceIsPaused`.

**Cost.** A script that waits for the pause needs `--serving`, as the tests of upgrades now give.
