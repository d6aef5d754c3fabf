# Bug 395: a search's words showed while its restricted page could not be read

**How it showed.** By reading [319's fix](bug-319-search-words-in-audit.md). The page that had found a restricted conversation was folded into the archive, which then lost it. An administrator read the words on the other page.

**Cause.** A silent cell withheld the words, but a bundle that was lost, or out of reach, did not.

**Fix.** It does now, if its line is among those that are looked through.

**Test.** `TestASearchKeepsItsWordsWhileOneOfItsPagesCannotBeRead`.

**Cost.** While a bundle cannot be read, searches of several pages within about a page of the log from it show no words.

**What is left.** A bundle's line has the time of its oldest event. If over a page of readable lines lies between that and the ten minutes that are looked through, it is missed.
With several cells that is no rare case, since another cell's lines lie between. `TestASearchKeepsItsWordsHoweverLongAgoALostBundleBegan` shows it, and is marked. A cell would have to say that a bundle is unreadable apart from its page of lines, which was not tried.
