# 3563: going back let in an editor whom the backup shuts out

**Found by** the second outside test of going back.

**How it showed.** The readers were ann and bo at the backup, and then ann and eve. After going back, eve read the tip.

**Cause.** The log's readers were copied whole if they left anybody out, and its teams always.

**Fix.** Only the editors and teams that both admit are kept. If there are none, the conversation is kept to `salvaged`. This also mends 3333.

**Test.** `TestGoingBackLetsInNoReaderWhomTheBackupLacks`. None has teams.

**Cost.** A reader who was let in since must be let in again.
