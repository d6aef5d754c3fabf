# 157: `Delivery` said "saved", and `End` gave nil, for bytes that never arrived

**How it showed.** A handler wrote 3 MiB and closed its half. The source, which had closed its own, gave up after 222,080 bytes. The handler saw no refusal, and then "saved". So did a source whose upload a restart of `serve` cut.

**Cause.** The one report that brought the refusal also finished the stream, which was forgotten before any step could look. A forgotten stream counted as saved.

**Fix.** A finished stream with unacknowledged bytes stays in the saved state, and `Delivery` answers from it. `End` fails if the other end refuses bytes of a stream that its writer had closed, however they were written.

**Test.** `TestBytesThatWereRefusedNeverCountAsSaved`, `TestACutIsRememberedAcrossARestartOrElseDoubted`.

**Cost.** Some 25 bytes of state for each of the last 16 cut streams of a kind. Once there are 16, every finished stream before them counts as failed, which may be too gloomy. They are written as any stream is, so the state keeps its version, and an earlier program forgets them at once. But it takes no more than 128 streams: see [162](bug-162-going-back-failed-a-crowded-session.md).

**Not taken.** Keeping the stream until a step has seen it: any look would use that up, and with none the stream would keep its place for good.

**Found by** a tester of the core, on the real programs.

## What was left: after 16 cuts every earlier stream counted as failed

**Found by** a reading of the cost above.

**How it showed.** A saved message turned *failed*.

**Cause.** The state kept only the last 16 cuts of a kind.

**Fix.** [A list of 1,000](../what-a-finished-stream-delivered.md) is kept beside them. Past that, only streams between the first cut and the oldest that is kept are doubted.

**Test.** `TestASavedMessageStaysSavedAfterManyLaterCuts`, `TestCutsThatAreForgottenAreDoubted`.

**Cost.** See that entry.

**What was left** ended with [four outcomes](../four-outcomes.md).
