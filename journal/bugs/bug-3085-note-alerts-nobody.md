# 3085: A note alerted nobody once the assignee had been removed

**Found by** the outside test of the newsroom's logic.

**Cause.** A note alerted only the stored assignee, and a head cannot tell that one has left.

**Fix.** A note alerts every colleague who has read the conversation, as the manual says. Having each request say whether the assignee still counts would have kept a rule, and changed a format.

**Test.** `TestAColleagueMakesARowUnreadForWhoeverItConcerns`.

**Cost.** Readers of a conversation that is another's are alerted too.
