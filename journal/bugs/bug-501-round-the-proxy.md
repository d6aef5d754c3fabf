# 501: on Windows, a certificate went round the proxy

**How it showed.** A gateway's certificate named where its issuer's was to be had, and the Windows build fetched that directly. Under Wine 8, 3 runs of 3.

**The cause.** Given no roots, Go has Windows and macOS check a certificate, and they make their own connections.

**The fix.** On those systems the check is Go's own, against Mozilla's roots from `golang.org/x/crypto/x509roots/fallback`.

**The tests.** `TestACertificateCannotGoRoundTheProxy` passes 3 of 3 under Wine with the fix, and can fail only on those systems. `TestWhereTheSystemWouldFetchIssuersASourceHasItsOwnRoots` runs anywhere.
Neither real Windows nor macOS was tried.

**The cost.** One more module on those systems, whose roots age with the program. A root that an organisation has added no longer counts there.

**Found by** the outside review of 2100203, where it looked at the source's side.
