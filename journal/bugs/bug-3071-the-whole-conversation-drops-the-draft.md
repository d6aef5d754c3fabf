# 3071: *Show the whole conversation* threw away the draft

**Found by** the outside test of the source's pages. Its line was also drawn under the newest message.

**Cause.** It was a link, and only the form's buttons bring a draft along. The pane is reversed.

**Fix.** It is one of those buttons. The page keeps the draft and its files through any screen and a second tab, and asks before closing while it has them. The program keeps the text, and says to choose the files again. With no script the thread is a frame, whose buttons cannot reach the draft.

**Test.** `kept.test.js`, "a draft and its file outlast another screen".

**Cost.** None.
