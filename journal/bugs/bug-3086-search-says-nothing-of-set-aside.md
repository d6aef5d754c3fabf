# 3086: A search with a match in the inbox said nothing of those in *Set aside*

**Found by** the outside test of the editors' screens.

**Cause.** The hint was sought only for a page with no rows.

**Fix.** It is sought for every first page.

**Test.** `TestAllThatMatchTakesNoMoreThanItsPageCounted`.

**Cost.** Each search also looks for one match in *Spam* and in *Set aside*.
