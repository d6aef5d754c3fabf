# 162: going back to the earlier program failed a session that had many streams, for good

**How it showed.** A session had 128 streams open, and one earlier stream had been cut. The service went back to the earlier program, which called the state damaged and failed the session. Upgrading again did not bring it back. With no cut stream it went on.

**Cause.** The fix for [157](bug-157-refused-bytes-counted-as-saved.md) saves cut streams among the open ones, and kept the state's version. The earlier program takes 128 in all.

**The first fix,** which [920](bug-920-a-crowded-session-kept-a-service-from-going-back.md) has replaced. A state with more has version 4. The earlier program then says that it is from a newer release, and leaves it as it is. Any other state keeps the version that it had.

**Test.** `TestAnEarlierProgramCanGoOnWithACrowdedSessionAndThisOneKeepsItsCuts`, and the sample `session.6`.

**Its cost.** A service could not go back while it had such a session. That takes over 64 open streams, and streams opened by both ends, so neither Lanternpost nor `wick serve` ever has one.

**Not taken.** Saving only the cut streams that fit: after a restart the others would count as saved again.

**Found by** a tester of the fix for 157, on the real programs.
