# 1603: history that a return had missed stayed away

**Found by** the fourth outside test of the clients and connectors.

**How it showed.** The source was told to come back later, did, and still had none of it.

**Cause.** Only a return fills a gap, and a reconnection left a live session alone.

**Fix.** A reconnection also replaces a session whose history was unavailable. The page and the terminal offer it, and the advice names it.

**Test.** `TestAReconnectionFetchesWhatAnOutageLeftOut`.

**Cost.** It is not offered while a document is on its way.

**What lost.** Returning by itself at each unlocking. That could take the conversation from another device, with nobody having asked.

**Attacked.** At first it ended a session with a document under way, which so had its receipt while the archive was down. It also made 1661 easy to meet.
