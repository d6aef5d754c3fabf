# 1333: the repair of 1008 was lost if programs were upgraded before the desks

**Found by** the test of the rule for who may read.

**How it showed.** With everything upgraded, an outsider still downloaded a team's document.

**Cause.** A program took a filed share for success, though a desk of 34c37f7a files it and narrows nothing.

**Fix.** The program repeats the same share until the desks show the conversation closed. A desk narrows at a repeat too, and files nothing more.

**Test.** `TestAProgramGoesOnClosingAConversationUntilTheDesksHave`.

**Cost.** The pauses double up to five minutes, so a conversation can stay open that long after its desks are upgraded.

**What lost.** A new share at each try: the history would grow for as long as the releases were mixed.
