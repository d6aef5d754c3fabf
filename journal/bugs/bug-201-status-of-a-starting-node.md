# Bug 201: `wick cluster status` succeeded for a node with no data

**How it showed.** Asked just after a wiped desk was started, `status` said "serving" and exited 0. An operator who then wiped the next disk stopped the cell.

**Cause.** A node with nothing to wait for was taken to serve, and a node says what it waits for only after its first round of asking.

**Fix.** `Admin.Status` gives a node that is not running something to wait for. So it does for one that is further behind than the others keep their log, and it shows a disputed copy. Each fails the command.

**Tests.** `TestStatusFailsWhileAWipedNodeIsStillAskingToJoin`, which is the first case, and `TestANodeThatIsFarBehindDoesNotPassForServing`.

**Cost.** None.

**Found by** the outside review of 2100203, where it looked at the promises.
