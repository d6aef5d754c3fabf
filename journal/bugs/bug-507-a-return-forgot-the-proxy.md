# 507: a return on another computer forgot the proxy

**How it showed.** A codename typed into an empty folder dialled directly, though its conversation had always gone through Tor.

**The cause.** Only the folder knows of the proxy, and the newsroom cannot be asked before dialling.

**The fix.** A return with no proxy asks first, in the terminal and on the program's page. `--proxy none` answers in advance. The page for browsers does not ask, since it cannot know how its browser connects.

**The tests.** `TestAReturnWithNoProxyAsksBeforeItDials`, for each of the two. Both fail without the fix.

**The cost.** One more question for everybody who returns directly. A script must answer it, or give the flag.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.

**The page for browsers now asks too,** in words of its own, before it dials anything. It no longer answers for the person. The return in `link.test.js` waits for that question. Its host has seen the address by then (K118).
