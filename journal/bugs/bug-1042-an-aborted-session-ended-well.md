# 1042: `End` succeeded on a session that the service had aborted

**Found by** the outside test of clients' records.

**How it showed.** After an outage of 40 s, 11 of 12 sources got nil, and never had their answers.

**Cause.** The intake counted its last 15 s from the abort, so it forgot the session on hearing the source's close, before it could answer. The source then took *unknown* for agreement.

**Fix.** Only a reply agrees to a close. *Unknown*, or a retired cell, fails it with `ErrUnconfirmed`. That removes the flag *untold* and the first era; stored states that have them still open. The intake counts its 15 s from when it last heard the source, for up to two minutes more.

**Test.** `TestOnlyAReplyAgreesToAClose`, which fails without the fix.

**Cost.** A source that is cut off or stopped for over 15 s, between its close and the answer, is told *unconfirmed* of an end that was good. `End` just after a restart takes a round trip less.

**Tried, and left.** Two ways to make that rarer were weighed and not built. Keeping every ended session longer keeps its keys and delays its packing. A verdict from the tomb cannot show that this source's bytes are the ones that the service had, since a tomb has no offsets.
