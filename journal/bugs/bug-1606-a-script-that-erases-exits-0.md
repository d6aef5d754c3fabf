# 1606: a script that ends with `/erase` exits 0 with a reply unprinted

**Found by** the fourth outside test of the clients and connectors.

**Cause.** `/erase` acts at once, and the exit code then covers only what was sent.

**Open.** Waiting for replies would delay an erasure, which may be urgent. Failing unless they had been fetched would fail every script whose only aim is to erase. The reply is not acknowledged, so the codename still fetches it.

**Ended** by version 5 of the tip line: see [told](../told.md).
