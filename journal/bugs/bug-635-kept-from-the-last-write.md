# 635: a conversation could expire up to a day early

**How it showed.** By reading, and then in the test. `keep_days` is to count from the end of the last active day. With `keep_days = 1`, a tip of 09:00 on Monday would go at 09:00 on Tuesday, and not at midnight.

**Cause.** Expiry went by the time of the last activity, and relied on blurring to have moved that to its day's end. Blurring comes a day after that day is over, and after expiry in each sweep.
So it came too late for a setting of 1, and for any setting if the desks had been stopped in between.

**Fix.** A sweep expires by the start of the present day. The conversation's page gives the day's end from the first, as it did once that was blurred.

**Test.** `TestAConversationIsKeptFromTheEndOfItsDay`, which fails without it.

**Cost.** Those conversations are kept up to a day longer, like all others.

**Attacked** on the real programs, built with the check's clock knob: three desks, `keep_days = 1`, five tips. With every clock put to an hour before the next day's end, all five stayed. Without the fix all five went at the first sweep.
With every clock running across that midnight, they were there 3 s after it and gone 8 s after it. The page gave 23:59:59 of that day. Nothing was found.

**Found by** a tester of the operator's tools, by reading.
