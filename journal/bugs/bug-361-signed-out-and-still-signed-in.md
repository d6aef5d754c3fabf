# 361: a browser was told that it was signed out, and kept its sign-in and its drafts

**How it showed.** With two cells cut apart, an editor signed in at one and pressed *Sign out* at the other. The page said "You are signed out", and the first cell still showed that browser the inbox.
By the same cause, signing out after a sign-in had run out left the drafts in the tab.

**Cause.** A desk that did not accept the sign-in refused the request before it came to clear the browser.

**Fix.** It clears the cookie and the drafts all the same. The answer is still a 401, since that desk has voided nothing: a stolen copy of the cookie works in the other cell until it runs out.

**Test.** `TestABrowserIsSignedOutByADeskThatDoesNotKnowItsSignIn`, which failed without the fix.

**Cost.** None.

**Found by** a tester of the fix for 311.
