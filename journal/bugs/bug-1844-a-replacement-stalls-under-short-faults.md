# 1844: a replacement stalled under short faults

**Found by** the check, seed 42053: changes of members under faults.

**How it showed.** The newcomer did not serve within two minutes, while a crash, cut or pause struck one of the three every few seconds. All three then waited, and went on unaided about 15 s after the last fault.

The judge also called 127 saved entries missing, with 122 flags on messages and 30 on documents. The run had been given up, and had no calm.
But the editors' last readings list all 3,051 entries that sources were shown as saved, and all 2,675 that their programs took. So none of those was lost.

**Cause.** Not known. A guess: two voters must both be up and past their waits before they can admit the third, and each fault starts a wait again. It was not tried on 34c37f7a.

**Fix.** None of its own. Since then [a leader gives way](../a-leader-that-gives-way.md) to a desk that its commits wait for, and a desk that is sent nothing asks again. Either may have been the cause.
The same seed was then run once. It passed, with 58 faults, and the longest stillness was 5 s. A seed does not settle the scheduling, so that is no proof.

**Test.** That seed. `TestACellConfirmsSoonAfterItsFaultsEnd` has short faults and a removal, and no replacement.
