# Bug 319: the audit log showed the words of a search that found a restricted conversation

**How it showed.** The words were withheld only on the page of the search that had the conversation.

**Cause.** Each page is a line of its own, and a line was judged only by the conversations that it names.

**Fix.** The pages of a search are marked, and their words are withheld together. When the log is read, it is looked through for ten minutes
either way for pages with the same editor and words. If a cell is silent, the words of all such pages are withheld.

**Test.** `TestEveryPageOfASearchLogsItsWordsUntilOneHasFoundWhatIsRestricted`.

**What failed.** The first fix logged no words for a search of several pages, which was [bug 375](bug-375-searches-without-words.md).

**Attacked.** A page that cannot be read gave way: [395](bug-395-a-page-that-cannot-be-read.md).

**Still open.** Pages that are over ten minutes apart count as two searches, so the one that found nothing restricted shows its words:
`TestASearchThatIsTakenUpAgainLaterKeepsItsWordsOnEveryPage`. And a deletion takes the words only out of the page that found its conversation.

**Cost.** A page of the log that has such a search reads twenty minutes more of the log. It was not timed.
