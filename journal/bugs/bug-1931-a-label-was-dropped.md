# 1931: a label or an assignment was dropped without a word

**Found by** trying the pages as a new user would.

**How it showed.** A label that was typed and not yet added was gone after *Assign*. *Assign* within a second of *Add* did nothing.

**Cause.** Each form loaded the page afresh. The guard against double clicks then took any second press for one, since it would have abandoned the first request.

**Fix.** The page's script sends those forms in turn, and stays. It keeps a half-typed label as it does a draft.

**Test.** "a label and an assignment are both kept, however they overlap", in `lanternpost/browsertest/busy.test.js`.

**Cost.** With no script, *Assign* still drops a label that has not been added.
