# 1040: after `Detach`, a handler had no box, and deleted from it

**Found by** the outside test of the core.

**How it showed.** A handler that tidies sessions with no box deleted two confirmed notes from a box.

**Cause.** `Box`, reads and the flush each decided whose record a key names, at different moments. Unsaved records were kept by key alone.

**Fix.** A step takes its box when it starts, and only its own `NewBox` or `Attach` changes that. `Tx.place` is the one rule for a key's owner, and unsaved and cached records are kept by owner and key. `ForgetReads` and `loan.flush` are gone. A second `NewBox` fails its step.

**Test.** `TestStepsInAnyOrderHaveTheRecordsOfTheirBoxAndNoOthers`, a seeded test against a plain model, with restarts. It fails without the fix.

**Cost.** No format changed. What an earlier step put now always stays the session's; it used to reach a new box if it was not yet saved.

**Tried, and left.** `TestABoxPassesFromSessionToSessionWhileNodesStop` failed 2 runs in 25 under load, and 1 in 30 without the fix. Each time `Attach` lost its shard while saving, and the test's next try told the box's session to leave, though that could be the very session that it wanted to attach. It now first asks who has the box. Its limits and its judgement are unchanged.
