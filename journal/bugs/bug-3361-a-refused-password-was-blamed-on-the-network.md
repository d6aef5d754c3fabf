# 3361: an HTTP proxy that refused a password with 401 was said not to get through to the network

**Found by** an earlier outside test of the source's programs.

**How it showed.** The screen said to wait for Tor, and to get the latest network file.

**Cause.** Every status but 403 and 407 was taken for a failure beyond the proxy.

**Fix.** 401 and 511 are about the password too. A redirection, 400, 405 and 501 mean that the proxy cannot be used, since it has not tried. 403 still blames the proxy's rules: it does not say whether the password is why.

**Test.** `TestAPasswordIsBlamedOnlyIfOneIsNeededOrWasGiven`.

**Cost.** None.
