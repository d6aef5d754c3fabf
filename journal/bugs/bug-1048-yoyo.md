# 1048: a right codename is called unknown if `yo-yo` is typed `yoyo`

**Found by** the outside test of the clients.

**Cause.** The list of words has both, and three other words were known only with their hyphen.

**Fix.** Those three are known without. Returning and unlocking try each spelling of a codename that has the twin.

**Test.** `TestACodenamesHyphensDoNotCount`, `TestACodenameWorksWithYoYoTypedAsOneWord`.

**Cost.** One source in 555 waits for a second stretching, if the first spelling is called wrong.

**What was tried.** On paper: never drawing the twins. That does nothing for those who have one.
