# 1703: a starved desk connected to a gateway

**Found by** the lab's judge, in the scenario `starve` on four processors, and again by `make test` at e91e55cf.

**How it showed.** It called the sixth promise broken. In `TestRuns/sites_and_leaders`, a desk had a connection with a gateway about 0.2 s after a site's isolation was due to end.

**Cause.** The fix of 1231. Every 5 s, a node that hears no majority of the authorities fetches the roster from the gateways (`checkRoster`). The lab allows a desk no connection with a gateway.
By reading, the test fails when that tick falls after the cut has healed, and before the authorities are heard again. The fetch asks only for the public directory.

**Options, on paper.**

- Undo that fix. A replaced desk would again confirm replies that never arrive, which is worse.
- Ask only after 10 s of silence. That would steady the test, but doubles 1231's window of loss, and a longer outage still makes the connection.
- Have the authorities tell a node that it is off the roster. That removes the cause, but changes a protocol.
- Have the judge tell this fetch from any other connection. That needs a test as strict, and a second reader.

**Fix.** None of those: [the first layer tells the desk](../dialling-by-role.md), and no desk can dial a gateway. The judge is unchanged.
