# 401: one flapping relay kept a dry intake dry

**How it showed.** In the simulation one relay of 150 left the view and came back every 12 s. The intake was dry, and the source had written a message. 7 replies of 10 had not come after 15 minutes, and the source had made no block.

**Cause.** Each change of the view started the source's silence again, so it never reached the 2 R for a supply or the 3 R for a knock. Each repair of its message put off its probe.

**Fix.** A change of view cuts the silence to 3 R, and not to nothing.

**Test.** `TestOneFlappingRelayDoesNotKeepADryIntakeDry`.

**Cost.** An unanswered source goes on supplying and knocking through changes of view. While they come that often, `Status.Away` still stays false.

**Found by** the outside review of 2100203, where it looked at the protocol.
