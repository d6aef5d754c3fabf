# 313: one proof of work kept the price up for everybody

**How it showed.** A hello whose one-time key was not a key was given a seat, and counted, each time that it came.

**The cause.** Only its session remembered that a hello had been let in. So any hello that left none behind could use its proof again, a sound one too.

**The fix.** A node remembers each proof that has bought a seat, for as long as its challenge is honoured. That alone left the first case failing, since each time the price fell to nothing the same hello raised it for free. So the key is also checked before a hello is counted.

**The test.** `TestAProofOfWorkBuysOneSeat`.

**The cost.** A second key exchange for each opening, and an entry in memory for each priced one, for some minutes. An honest source whose opening is dropped before it has heard of it waits for the next challenge, a minute at most.

**Attacked.** The test fails without either half of the fix.

**Found by** the outside review of 2100203, where it looked at security.
