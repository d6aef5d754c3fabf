# 845: a revocation from old copies revoked nothing, and succeeded

**How it showed.** The spare root and a copy of the folder were both from before a revocation. `wick key revoke` with those two succeeded.
It counted to that revocation again, so its shared secret was the one that the desks, and a second thief, already had.

**Cause.** The secrets follow from the root and the count. The root catches up only from the nodes' file beside it.

**Fix.** `revoke` asks the gateways of the `network.toml` beside that file for the published count, and refuses if that is higher than both files'.

**Test.** `TestOldCopiesOfTheRootAndTheFolderRevokeNothing`, which fails without it. On the real programs the same copies were refused.

**Cost.** `revoke` connects to the gateways, as `wick network status` does, and waits for one that is silent as long as that does.

## What is left

If there is no network file, no gateway answers or the view has no charter, it goes on, and says how to compare the counts by hand. `TestOldCopiesRevokeNothingWhereNoNetworkCanBeAsked` is marked for that.
Two old files hold nothing that tells them from the latest. Two cures were weighed by reading, and not built:

- **Refuse.** The root may be on a computer with no network, and a thief who can keep the gateways away could then hold a revocation up.
- **Draw each revocation's secrets at random.** That changes the key file, and a spare root could no longer read a backup. The stolen certificates would still have the count that stands.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs. The latest files were not refused. A paused gateway, or both, cost 5 s. An interruption during that wait still signed, which is 846.
An operator who had only old copies was refused, and told no way on. `docs/keys.md` now gives one, and three desks then served with its keys. The test fails without the fix.

## Closed

If the network cannot be asked, `revoke` fails unless it is given `--above N`, the count on a node. It then treats that as it does the gateways' count. So a thief who keeps the gateways away costs the operator one more command. A wrong number still gets through: no file can show that it is the latest. `TestOldCopiesRevokeNothingWhereNoNetworkCanBeAsked` has lost its mark.

A revocation that went by `--above` alone now prints that it is not confirmed, and how to compare it with a node's file.
