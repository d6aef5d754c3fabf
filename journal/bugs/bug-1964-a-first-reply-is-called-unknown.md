# 1964: a reply to a conversation that had just begun was called unknown

**Found by** record 10115 `sealed`, at a1ff450c, on a machine that was short of cores. It broke P43, and nothing else.

**How it showed.** A source was welcomed at 51.1 s. An editor's program answered a reply from 51.3 to 52.9 s with a 404, and read the conversation at 53.0. One desk had been isolated until 51.4.

**Cause.** Not known.

**Test.** None but that run.
