# 2249: with no script, a long reply opens at its end

**To see it,** open the program's page at 390 by 720 with scripts off, send a message, and have an editor answer with 250 words.

The thread is a frame that reloads, and its pane is reversed so as to start at the newest line. Only `replies.js` scrolls to a reply's start.

**Mended** in the stylesheet: in the frame, the newest reply is no taller than the pane, and scrolls by itself. `first.test.js` has the test.
A fragment in the frame's address was rejected on paper. It may scroll the page around the frame too, and a refresh to the same address with a fragment loads nothing.
