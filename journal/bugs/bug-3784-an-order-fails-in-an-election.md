# 3784: `wick cluster add` and `remove` fail if an election drops their write

**Found by** the outside test of the list without notes, once.

**How it shows.** The command ends with "the write was lost on its way", and works if it is run again.

**Cause.** That error reached the command as a final answer, so the order was not given again.

**Fix.** It is now "not ready", like a test write that stalls. An order is safe to repeat.

**Test.** `TestAnOrderWhoseWriteIsDroppedIsNotSettled`.

**Cost.** None.
