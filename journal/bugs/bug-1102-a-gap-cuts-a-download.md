# 1102: a gap of twelve seconds cuts a download through the editors' program

**Found by** the outside test of ordinary inputs.

**Cause.** Downloads shared the connection that is closed after 9 s of silence, so that calls move to another desk.

**Fix.** Each download has its own connection, which waits for the manual's two minutes.

**Test.** `TestADownloadOutlastsAShortGap`.

**Cost.** A handshake for each document.
