# 3064: A phone called a message missing for ever, though it was sent again.

**Found by** the outside test of the clients and connectors. The old sending stayed `missing` beside the new one.

**Cause.** `mobile` ignored `Entry.Replaced`.

**Fix.** Such a message is `replaced`. A held message can also be given up, with `Cancel`. See [one judgement for every face](../one-timeline.md).

**Test.** `TestAHeldMessageCanBeSentAgainOrGivenUp`.

**Cost.** Apps meet two new states, `replaced` and `cancelled`.
