# Bug 319: the audit log showed the words of a search that found a restricted conversation

**How it showed.** The words were withheld only on the page of the search that had the conversation.

**Cause.** Each page is a line of its own, and a line was judged only by the conversations that it names.

**Fix.** The pages of a search are marked, and their words are withheld together. Another editor is shown them only once every cell has looked through its whole log,
and found no page of that search with a conversation that is deleted, or that the reader may not see. If any part cannot be read within five seconds, they are withheld.
Pages go together by their editor and words, or by a random *series* that ends each one's key, and so outlasts the deletion of a page's words.

**Tests.** `TestEveryPageOfASearchLogsItsWordsUntilOneHasFoundWhatIsRestricted` and `TestASearchThatIsTakenUpAgainLaterKeepsItsWordsOnEveryPage`.

**What failed.** The first fix logged no words for a search of several pages, which was [bug 375](bug-375-searches-without-words.md). The second looked ten minutes either way, which missed
a search that was taken up later, and a bundle that was lost: [395](bug-395-a-page-that-cannot-be-read.md).

**Not chosen.** To show the words only to their editor would be 375 again. To keep such pages out of the bundles would let a program that searches fill the spool.

**Cost.** A page of the log that has another editor's search of several pages reads the whole log, for five seconds at most. A node remembers what it found in each bundle for up to ten minutes.
Where the log is too long for that, only the search's own editor sees its words. It was not timed.

**After a deletion** the other pages' words were at first only withheld, and still stored. The sweep that redacts the log now asks every cell for the same findings,
and takes the words off each page of a search that found a deleted conversation. That costs one more reading of the spool's lines in each sweep. Where the log cannot be read in five seconds,
the words may stay until a later sweep. The second test shows it.

**Found by** the outside review of 2100203, where it looked at security.
