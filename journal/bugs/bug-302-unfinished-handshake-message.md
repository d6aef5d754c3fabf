# 302: a link could make a gateway hold 700 KiB

**How it showed.** A stranger began a TLS handshake message of 256 KiB after the handshake, and never finished it.

**The cause.** The limit on a handshake's bytes ended with the handshake.

**The fix.** A stranger's link is closed once TLS has taken 24 KiB of it without giving any up.

**The test.** `TestAStrangerCannotLeaveALongHandshakeMessageUnfinished`.

**The cost.** None to an honest source. A hostile link that stops short of that limit still holds more than an honest one.

**Found by** the outside review of 2100203, where it looked at security.
