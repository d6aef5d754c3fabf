# 1458: a first restriction gives a newcomer no keys to earlier entries

**Found by** a test of which no record was kept.

**Cause.** A first restriction takes every entry under a team's key to be open to all of its members.

**What was tried.** Sharing every key if the program has no wrap of that team's key to one of the named editors, in `restrict.go`. That passed its test. It gives access, and came too late to be tested from outside, so neither is kept.

**Ended** by [one signed record](../one-signed-record.md).
