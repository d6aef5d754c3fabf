# Bug 395: a search's words showed while its restricted page could not be read

**How it showed.** By reading [319's fix](bug-319-search-words-in-audit.md). The page that had found a restricted conversation was folded into the archive, which then lost it. An administrator read the words on the other page.

**Cause.** A silent cell withheld the words, but a bundle that was lost, or out of reach, did not.

**Fix.** Each cell looks through its whole log, and says whether it could read it all.

**Tests.** `TestASearchKeepsItsWordsWhileOneOfItsPagesCannotBeRead` and `TestASearchKeepsItsWordsHoweverLongAgoALostBundleBegan`.

**What failed.** Looking for a lost bundle's line among those near the search. That line has the time of the bundle's oldest event, which may be long before.

**Cost.** While any bundle cannot be read, a search of several pages shows its words only to its own editor.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
