# K166: tests picked a port, closed it, and bound it later

This also covers K167 to K172.

**Found by** CI, where a browser test's desk failed with "address already in use".

**Cause.** The kernel gives a closed port to the next socket that asks. The browser tests, `make demo`, `make stampede` and two Go tests bound such a port later, and two more counted on its staying closed.
The test network and the lab drew a loopback host at random, and nothing kept two from drawing the same.

**Fix.** `internal/rigs/loopback`, and `loopback.js` for the browser tests, reserve a loopback host by holding a socket on it. They give out ports below the kernel's own range. `make test` also builds `bin/` once, where two of its steps rewrote it while browsers read it.

**Test.** `TestAHostIsGivenOnce`, `TestAnAddressIsGivenOnceAndCanBeBoundAgain`. The race itself was not reproduced.

**Cost.** The demo's desk has an address such as 127.31.7.9. Off Linux there is only 127.0.0.1, so runs there still cannot share a machine.

**What was tried.** On paper: port 0 for the desk. Its other commands find it by the address in its file, and several tests restart it.

**What is left.** The browser tests' impostor takes the port of a program that has just stopped. That is what it tests, and another socket could get there first.
