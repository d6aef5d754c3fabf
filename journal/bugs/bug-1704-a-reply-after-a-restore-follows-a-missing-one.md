# 1704: after a restore, a reply is marked as following a missing entry

**Found by** `TestWhoMayReadAtADesk`, on seed 0, which still fails and is not marked.

**How it shows.** The source reconnects after a restore that lost entries. The next reply is verified, and has the flaw *missing*.

**Open.** docs/sealing.md may allow that after a restore. Nobody has shown whether the mark or the test is wrong.
