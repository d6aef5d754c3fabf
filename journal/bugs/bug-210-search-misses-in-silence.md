# Bug 210: a search missed tips, and said that it was complete

**How it showed.** It passed over a lost segment; over a conversation that was added to between two of its pages, or was returning; and over every word within a sentence of Lao, Khmer or Burmese.

**Cause.** A lost entry was excused. Later pages never look above their cursor. A row whose session had gone was dropped. Those scripts were not among the ones without spaces.

**Fix.** A lost entry makes a search incomplete, and so does a row that has moved to another session. The last page of several looks again at what has risen above the first one's first find, and is incomplete if any of it matches. More scripts are searched by character.

**Test.** `TestALostSegmentHidesNoDocumentAndNoSearchPassesOverIt`, `TestASearchOfSeveralPagesSaysThatATipHasMoved`, `TestAWordIsFoundInEveryScriptWithoutSpaces`. The returning row has no test.

**Cost.** While a conversation with a lost entry is in the view, searches that it does not match may say that they are incomplete. A search of several pages reads its first again. Each node makes its sketches again, once.

**Found by** the outside review of 2100203, where it looked at the newsroom and the promises.
