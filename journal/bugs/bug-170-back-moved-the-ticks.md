# 170: going back moved the inbox's ticks onto other conversations

**How it showed.** An editor ticked two rows of junk, left the page, and went back in Chromium. A tip had come. It was now ticked, and was deleted unread.

**Cause.** The page is fetched afresh, and Chromium puts ticks back by their place among the boxes of one name. The guard against deleting what is new went by the fresh page, so it passed.

**Fix.** The inbox's form, and the form that restricts a conversation, tell the browser to put nothing back.

**Test.** The scene "going back ticks nothing", in `editors.test.js`.

**Cost.** Ticks are lost on going back.

**Found by** a tester of the clients, on the real programs.
