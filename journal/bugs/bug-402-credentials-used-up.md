# 402: a source used up its credentials

**How it showed.** In the simulation, with keys of a day and no fault, a source that had been quiet for 23 hours heard nothing for 25 more. With the defaults, one that was confirming through an outage of 95 minutes waited 28 more.

**Cause.** A probe that is ignored is never closed, so its 16 credentials last until their keys expire. And a source that was confirming began first aid afresh in every round.

**Fix.** After 8,192 ignored blocks a probe goes as a prompt supply, which closes the numbers behind it. An opening gives no more first aid after 90 s of silence.
That still left a source with keys of a day to run out in the 22nd hour of an outage. So after 8,192 blocks with no snapshot, it makes them no faster than they expire, and keeps the last few for a knock.

**Tests.** `TestAQuietSourceDoesNotUseUpItsCredentialsOnProbes`, `TestASourceThatIsConfirmingThroughAnOutageDoesNotUseUpItsCredentials`, `TestAnOutageOfDaysDoesNotUseUpASourcesCredentials`.

**Cost.** With long keys, a quiet session costs the intake a supply's writes every few hours, and after a long outage that no view has shown, its source tries only every minute or two.

**Attacked,** with 401, by reading them for what they tell of a source's place. The new rules depend only on the view, which all sources share, on how many blocks were made, and on the service's own snapshots; none looks at a gateway.
The service can bring either on by its silence, as it could a knock before. The short form of each attack in `internal/lab/attack` still holds, but none runs long enough to reach the ration.

**Found by** the outside review of 2100203, where it looked at the protocol.

## Knocks took the ration

The last four blocks of a ration were kept for a knock, and a supply needed four more. Knocks came before so many had grown, so few supplies left. Both figures are now two.
With keys of a day, a dry intake then tried 99 times in an hour, in place of 59: `TestKnocksLeaveAPartOfTheRationForSupplies`. After seven hours of lost replies, the median wait of eight seeds fell from 121 s to 70. The longest was 310 s, and 243 before.

The ration itself stays, since a source may drop no live key, and its memory is bounded.
