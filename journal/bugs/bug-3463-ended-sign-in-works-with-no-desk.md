# 3463: A removed editor's sign-in worked again at her program while no desk answered

**Found by** the outside test of the editors' acts: it read a reply to many's report, and stopped a sending.

**Cause.** The fix of 3093 went by a desk's last word on a sign-in, for ever.

**Fix.** No sign-in counts without a desk. A stop that no desk answers gets a 503 and waits in memory, and the sending waits behind it. It is made once a desk vouches for the sign-in, and dropped if the desk refuses that. Forgetting all sign-ins at the first refusal would have left those of whose end the program had not heard.

**Test.** `TestASignInThatHasEndedReadsNothingWhileNoDeskAnswers`.

**Cost.** The report cannot be read while no desk answers. A stop that waits is lost with the program, as its answer says, since no token may reach the disk.

**Since 3551** no stop waits: it is made at once, and still shows nothing.
