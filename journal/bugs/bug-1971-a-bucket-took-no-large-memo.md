# 1971: a bucket took no memo of over 16 MiB, and nobody was told

**Found by** trying other tunnels' and stores' bug reports.

**Cause.** Above 16 MiB the bucket's client uploads in parts, and the guard against proxies did not know those answers. The key store's leader dropped the error, and the archive's small probes passed.

**Fix.** Every object goes in one request, which takes 5 GiB. A node that has failed to copy the key store tries again each second, and fails `/healthz` until it succeeds.

**Tests.** `TestABucketTakesAMemoOfOver16MiB`, `TestAKeyStoreThatTheArchiveRefusesIsATroubleUntilItIsTaken`.

**Not taken.** Teaching the guard those answers. An upload in parts that fails leaves its parts in the bucket, where no listing shows them.
