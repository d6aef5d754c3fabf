# 3065: In a newsroom with a team, a phone could be left unable to send.

**Found by** the outside test of the clients and connectors. After a return to a conversation with no message, every `send` asked for a choice that the package could not make.

**Cause.** `mobile` had no `ChooseTeam`.

**Fix.** If a whole history has nothing of the source's, and the newsroom names no team, a message goes to all editors, as a phone's first always did. In any doubt the person chooses, with `Readers` and `ChooseTeam`.

**Test.** `TestAPhoneCanAlwaysNameItsReaders`.

**Cost.** With no history, or after a restore, an app that offers no choice still cannot send in a newsroom with teams.
