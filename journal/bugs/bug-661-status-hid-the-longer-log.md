# 661: status did not say which survivor had the latest write

**How it showed.** With one node gone for good, the manual says to salvage the one with the highest `LOG`. Two survivors can tie on that while only one has the last acknowledged write.

**The cause.** `LOG` is what a node knows to be committed. A node that acknowledges a write hears only later that it was.

**The fix.** While there is no leader and a node is silent, `status` says which of the others has the latest copy, by raft's order of logs. The manual already went by those words first.

**The test** is `TestStatusNamesTheSurvivorWithTheLongerLog`. It stands in for the nodes; the case was not made with real ones. There is no cost.

**Found by** a tester of the operator's tools, by reading.

**Attacked** on the real programs, with one survivor of two well behind the other. The right one was named. A tie on `LOG` was not made.
