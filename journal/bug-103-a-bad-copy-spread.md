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

**Still open.** That sum is void once a compaction has passed it, and is lost in a restart: `TestAWrongCopyWithNoWitnessIsNotSentThoughItWasCompactedSinceItsProof`, marked. To refuse then would stop most cells that have one node dead and one behind.
What is left to try is a lone node's sum on every node, which takes a pass before each compaction, and the followers' consent to it.
