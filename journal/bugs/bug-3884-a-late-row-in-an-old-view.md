# 3884: a late row was judged by an old view, and lost its newest blocks

**Found by** the outside test of reply blocks, by reading. In a test with half of the first layer restarted, a late row brought 32 blocks of 62.

**Cause.** An heir backdates its stock to a view up to three minutes old. If its first flush came late enough to look again, that view refused, for good, each block whose first relay had restarted since.

**Fix.** The stock takes the present view before each look.

**Test.** `TestALateRowIsJudgedByThePresentView`.

**Cost.** None.
