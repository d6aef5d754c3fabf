# 3381: a phone's page scrolled back from its button after a screen that had a way back

Found on restoring a check of sight in `first.test.js`. At "Welcome back", after the codename's screen, *Open the conversation* was below the fold.

**Cause.** The page scrolled to the button, and then dropped its step from the tab's history. The browser restored the earlier entry's scroll.

**Fix.** The page turns the browser's restoring off, since it places each screen itself. It costs nothing.

**Test.** The step about a displaced codename in `first.test.js`.
