# Bug 375: the audit log lacked the words of any search of several pages

**How it showed.** The record broke P57 on seeds 8100, 8102, 8104 and 8107: a search that a fault had slowed took two pages, and no line had its words.
An editor could also keep any search's words out of the log, by giving a cursor.

**Cause.** The first fix of [bug 319](bug-319-search-words-in-audit.md), which logged no words for such a search.

**Fix.** Every page logs its words again, and they are withheld when the log is read.

**Test.** `TestEveryPageOfASearchLogsItsWordsUntilOneHasFoundWhatIsRestricted`.

**Cost.** That of 319.

**Found by** the record, in the run named here.
