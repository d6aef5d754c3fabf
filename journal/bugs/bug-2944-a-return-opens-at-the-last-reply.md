# 2944: A return to several unread replies opened at the last

**Found by** [a newcomer's walk](../a-newcomers-walk.md). Nothing showed that there were others.

**Cause.** A first drawing went to the last reply.

**Fix.** It goes to the first since the source last wrote. No device knows what another has shown, so that stands for the first unread.

**Test.** `kept.test.js`, "a thread opens at the first reply".

**Cost.** A source who has read those replies opens at the first again.
