# 1643: a newcomer's confirmed restriction started no new key

**Found by** the third outside check of the record.

**How it showed.** The source went on sealing to the whole team.

**Cause.** The program took any verified entry after a closed audience entry as proof of the serial. A tip that was sealed before its device had heard has an older one. So the newcomer signed a serial that was used already.

**Fix.** Only a later audience entry that stands makes up for a closed one. The same holds for one that may be in an archive that is down.

**Test.** `TestALateTipDoesNotStandForAnUnseenAudience`.

**Cost.** A newcomer needs the team's earlier keys before writing in a conversation that has had a restriction. Audience entries that the archive has lost for good can still leave a new laptop's serial too low.

**What lost.** Raising the serial by the number of closed entries: the source would still ignore a signer whom the closed audience does not name, and the safe's steps are larger.
