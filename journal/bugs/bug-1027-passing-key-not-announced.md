# 1027: a key that came and went while a program was off was never announced

**Found by** the outside test of sealed newsrooms.

**How it showed.** The inbox said nothing of it.

**Cause.** The program compared only the present members of two lists.

**Fix.** It also announces each former key that is new in the personnel.

**Test.** `TestAKeyThatCameAndWentIsAnnounced`.

**Cost.** None. A key that was there already, and joined and left a team meanwhile, is only in the audit log.
