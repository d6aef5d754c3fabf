# Bug 103: a bad copy was sent to a node that caught up

**How it showed.** One bit turned on the leader's disk, and a node came back from an outage of over 2,000 entries. It was sent the leader's database in place of its sound one, and never served.
With a record that was wrong but well formed, the two outvoted the sound third, which was set aside. Two of five with the same wrong record vouched for each other for good.

**Cause.** etcd sends the file byte for byte, and nothing checked it first. And one agreeing copy was enough for a proof.

**Fix.** The leader gives no byte until it has examined all of its copy and compared it with the other voters' (`replica/send.go`). That happens once the receiver has said that it has room, so one that refuses costs no proof.
A verdict goes to the largest group, and equal groups are a dispute.

If no write commits within 4 s, or 30 s more while the others say that they are up to date, the cell is down until the spool is sent, and there is no witness to wait for. The copy then goes on its own examination, unless it has been disputed.

**Tests.** `TestADamagedCopyIsSentToNobody`, `TestADisputedCopyIsSentToNobody`, `TestTheLargestGroupThatAgreesIsRight`, `TestAWitnessThatIsSlowIsWaitedFor`, `TestTheSpoolIsSentWithNoWitnessIfTheClusterWaitsForIt`. The four cases that first showed it, which restart nodes as the shipped unit does, failed before and pass now. The one on three real desks passes too.

**Cost.** A pass through the spool before each sending, and 5 to 9 s more if there is no witness. A dispute whose third node needs the whole spool waits for an operator, and the manual says what to do.

**Attacked.** With no witness, a record that was wrong and yet decrypted still spread. A node now keeps the sum of its last proof that others agreed with, or that it made alone, and sends no copy that has ceased to add up to it:
`TestACopyWithNoWitnessIsHeldAgainstItsLastProof`. The manual's way out of a dispute was run with a third node that was far behind, and works.

That sum was void once a compaction had passed it, and was lost in a restart. So every node now keeps the running sum of a lone node ([120](bug-120-a-lone-nodes-bad-bit.md)), in `member/sum`:

- Before a compaction the leader asks the others to carry theirs past it (`wick.sum/1`), and waits up to 4 s.
- A node that misses that, or whose copy does not add up, drops its sum and makes a proof. It never takes one afresh from its own copy. A sum condemns no disk that has others to compare with.
- With neither a witness nor a sum, the copy is not sent.

`TestAWrongCopyWithNoWitnessIsNotSentThoughItWasCompactedSinceItsProof` has lost its mark. See also `TestEveryNodesSumOutlastsTheLeadersCompaction`, `TestANodeThatACompactionTakesUnawaresGetsASumFromTheOthers`,
`TestACopyWithNeitherWitnessNorSumIsNotSent` and `TestASumOutlastsARestartOnlyIfTheCopyStillAddsUp`.

That costs each node a small synced write a second, a pass through the spool before up to every second compaction, and one more pass at a start after a crash. None was measured.
A cell with one node down, one far behind, and a third that has no sum waits for the first, or for a salvage.

**Limit**, by reading. A record enters the sum up to a second after it is written, so one that is wrong by then is summed as it is, until the next proof. After a crash that second is held against the log, unless it changed the members.

**Found by** the outside review of 2100203, where it looked at the store.
