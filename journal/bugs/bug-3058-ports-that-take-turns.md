# 3058: connections that took turns between two ports were cut, far below the limit

**Found by** the outside test of the clients.

**How it showed.** Of 200 small requests through SOCKS5, to two ports in turn, 88 were reset after 30 s.

**Cause.** A packet has room for four runs of streams with one port. Streams opened strictly in the order of asking, so four opened in a round trip.

**Fix.** Once a change of port has had to wait, those who wait are served port by port, in the order in which the ports were first asked for. The 200 now end in 6 s.

**Test.** `TestStreamsThatTakeTurnsAmongPortsOpenInAFewRoundTrips`.

**Cost.** A stream may then open before one for another port that was asked for earlier. Four different ports a round trip is still the most: more needs another frame.
