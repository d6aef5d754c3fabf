# 1334: with earlier desks, an upgraded program hid the assignee of every team's tip

**Found by** the test of the rule for who may read.

**How it showed.** *Mine* was empty, and restricting and assigning to a member got 400.

**Cause.** The program took membership from the desk's roster, which has none in 34c37f7a.

**Fix.** It takes membership from the signed list, through the function that the desks use.

**Test.** `TestAProgramTakesMembershipFromTheSignedList`. The outside script now gives no verdict: since 6c2f8993, a desk of 34c37f7a answers 501 to a call that every listing makes.

**Cost.** None.
