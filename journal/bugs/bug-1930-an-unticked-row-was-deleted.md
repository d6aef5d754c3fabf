# 1930: a row that was unticked was deleted

**Found by** trying the pages as a new user would.

**How it showed.** In a list of over 50, an editor ticked every row and *All that match*, unticked one, and deleted. That one went too.

**Cause.** With *All that match*, the desk ignored the ticks. The page went on showing them.

**Fix.** The form names the rows that the page showed, and the desk spares those that have no tick. The page's script ticks every row when *All that match* is ticked.

**Judged on paper.** Having the script clear *All that match* at an untick would leave the bug in a browser with no script, and give no way to say "all but this one".

**Test.** "All that match spares a row that was unticked", in `lanternpost/browsertest/busy.test.js`.

**Cost.** With no script, an editor must tick the page's own rows by hand.
