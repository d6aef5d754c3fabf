# 233: with no history, two replies of the same words and second showed as one

**How it showed.** `TestTwoRepliesOfTheSameWordsStayTwo` failed once in ten runs, after 39fdc1a0. On a real network it takes a return between two replies of one second, so an editors' script.

**Cause.** That commit, for [216](bug-216-a-reply-twice-or-merged.md), knew a reply that came in a history by its words and the newsroom's time. A history has only whole seconds.

**Fix.** A conversation whose history is withheld takes no message in the second of its last return. The request is tried again within the desk. Two replies of one second are then in the same histories.

**Test.** `TestAReplyToAWithheldHistoryIsOfALaterSecondThanItsReturn` failed without that.

**Cost.** A reply or a note just after such a return waits for up to a second.

**Not built.** A mark that says that the list of sessions has overflowed would do without times, but would tell something to whoever has only the codename.

**Found by** a tester of the fix for 216, by reading, and then by running its older test again and again.
