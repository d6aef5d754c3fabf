# 091: a dial through a SOCKS proxy that was given up raced with itself

**How it showed.** Three tests of the screens failed together under the race detector, in one run of the suite at a load of 90.

**Cause.** The SOCKS library calls a dialer that takes no context in a goroutine of its own. If the context has ended, both write its results. Our dialer only hands over a socket, and took none.

**Fix.** It takes one, so there is no goroutine.

**Test.** `TestARequestThatIsGivenUpRacesWithNothing`, under the race detector.

**Cost.** None.

**Found by** the project's own tests, run as a whole.
