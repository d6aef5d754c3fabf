# Bug 446: a crowd of idle connections kept every newcomer out

**How it showed.** By reading the mend of [305](bug-305-strangers-connections.md), and then in a test. With the porch full of addresses that held one connection each, a newcomer was hung up on at its first request. That takes 2,048 addresses at the editors' port, and 1,024 at the peers'.

**Cause.** A connection and its request count as two, so the newcomer's address held the most.

**Fix.** Addresses that hold up to 16 count alike, and among them the oldest connection goes.

**Test.** `TestANewcomerIsServedThoughThePorchIsFullOfAddressesThatHoldLittle`.

**Cost.** From 128 addresses on, or 64 at the peers' port, a flood can push out a newcomer, if it opens a whole porch of connections before that one has shown who it is.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
