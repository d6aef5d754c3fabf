# 1098: a right enrolment code in Persian or Arabic digits raises an alarm

**Found by** the outside test of ordinary inputs.

**Cause.** The comparison kept each script's digits as they were.

**Fix.** It uses `search.PlainDigit`, as a sign-in does.

**Test.** `TestACodeIsTheSameInAnyDigits`.

**Cost.** None.
