# K4: a purge deletes a tip that its administrator cannot see

**Found by** a reading of the manual, and shown by the outside record of clients' requests.

**How it showed.** A source wrote to one journalist, and was told that it was saved. An administrator, whose inbox never had it, cleared a flood with `purge --unread`. The tip was gone.

**The cause.** A purge passed over restrictions, but took teams' conversations on purpose, lest a flood choose a team.

**The fix.** `Filing.Kept` says what no purge takes: what editors have taken up, and now whatever has arrived for a team. The survey counts by it, the purge chooses by it, and the owner checks it in the step that deletes. A team's members give a flood up by marking it as spam. Also, a conversation that was empty when the purge listed it must still be empty, even with `--unread`.

Leaving teams out of `reaches` altogether was the other choice. Their spam could then not be purged, and a survey would not show such a flood.

**The test.** `TestAPurgeKeepsATeamsTipUntilAMemberCallsItSpam`.

**The cost.** A flood that chooses a team takes one of its members to clear.

**What is left.** `--unread` still deletes a real tip to all editors that none has opened. Nothing that a desk knows tells it from a flood's, and deleting those is what the option asks for.

**Narrowed.** `--unread` also took what a source sent after the window, and even during the purge. It now keeps such a conversation, and the owner checks that in the step that deletes: `TestAPurgeKeepsWhatWasSentAfterItsWindow`. A flood that goes on writing takes a later `--until`, or a mark as spam.

**Why the rest stands.** A stranger can send any bytes that a source can, at the same times. Once those fill the spool, a desk must either drop some unread, or refuse every newcomer until people have read them. The second is the default. Taking the option away would only move the same choice to *All that match*. Setting them aside in the archive moves it there, and nobody would read them.

**Ended** by [setting aside](../setting-aside.md), which replaced the narrower rules above.
