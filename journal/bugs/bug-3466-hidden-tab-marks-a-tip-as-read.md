# 3466: A hidden tab marked a tip as read

**Found by** the outside test of the editors' acts, with a middle click, and by turning away during a refresh.

**Cause.** A browser fetches the receipt's image in a hidden tab too.

**Fix.** `desk.js` sends the receipt only while the tab is in sight. A browser with no scripts cannot tell, and marks a tip once it has the page.

**Test.** As for 3465.
