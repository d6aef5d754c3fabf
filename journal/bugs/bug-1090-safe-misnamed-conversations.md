# 1090: the safe misnamed conversations from before sealing

**Found by** the outside test of sealed newsrooms.

**How it showed.** Each was "Amber Avocet 0000".

**Cause.** It took the nickname of an empty anchor.

**Fix.** It falls back on the ID, as the inbox does.

**Test.** `TestTheSafeNamesAnEarlierConversationAsTheInboxDoes`.

**Cost.** None.
