# 252: a restart of `serve` failed the whole session, and `wick-connect` exited

**How it showed.** A client gave up an upload to a slow server, and `serve` was restarted 8 s later. Under random kills of a cluster, both forwarders also died within three minutes.

**Cause.** Three. A restart fails a session if it drops saved bytes of a stream that the source has closed, and a reset was taken for such a close. The splice did not notice a reset while both ways waited for the server, so the stream stayed. And with those mended one forwarder of two still died: it closed each stream once its connection had ended both ways, which may be long before the server has the upload.

**Fix.** A stream that was reset fails no session. The splice watches for a reset. The forwarder lets a stream finish by itself, so a restart cuts only that. It then says, once, that the service has dropped something, and its exit code is not 0.

**Test.** `TestARestartFailsNoSessionForAStreamThatItsSourceHadReset`, `TestAResetIsNoticedWhileBothWaysWaitForTheServer`, `TestARestartThatCutsAConnectionWhichHadEndedSparesTheSession`.

**Cost.** A goroutine for each connection. A supervisor that waits for the forwarder to exit hears of such a loss later.

**A fourth cause.** A stream is still closed if its client has gone and the server has said a further 1 MiB. A restart that cut that upload failed the session: 2 of 2 on the real programs, with 6 MB sent and 3 MB said.
The service does that only because the source might otherwise never hear of the loss. So `wick-connect` now says in its packets that it is *watchful*, and such a session goes on. It warns, and its exit code is not 0.
`TestARestartThatCutsTheUploadOfAClientWhichHadLeftSparesTheSession` was marked, and now asks for those two as well.

That takes a flag which a source never set, and one more saved entry, `w`. An earlier service passes both over, and fails the session as before. A service can tell `wick-connect` from other sources by the flag.

**Not taken, for that.** Leaving the stream open until the service has read the upload. It says only whether anything at all is unread, so one slow connection would keep every abandoned download going.
Or failing no session for a closed stream: a source that never calls `End` would then not hear of the loss.

**Attacked.** On the real programs, `serve` was killed twice during such an upload. The forwarder warned before any new connection, went on, and its exit code was 1. With d3680e4e as the forwarder, or as `serve` before or after the kill, the session failed openly, as before. No takeover by another node was run.

**Found by** a tester of the clients, on the real programs.
