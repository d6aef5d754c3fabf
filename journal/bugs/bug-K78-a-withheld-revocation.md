# K78: two gateways can hide a revocation for a day

**Open in part.** Found by the work on [the root key](../root-key.md).

**Mended.** `wick key revoke` did not say that the thief keeps the TLS key and the credentials. It names them now, which `TestATheft` checks.

**Left.** A source whose two gateways both withhold the view sends to the thief until the keys in its old view run out.

**Why.** All that a source hears comes by those gateways. They show it just what it would see if the authorities were down, and it is promised a day's service then.
To refuse an old view would let whoever silences two authorities stop the whole network. To ask further gateways would let two hostile ones walk a source past others, each of which sees its address.

**The test.** `TestTwoGatewaysCannotHideARevocation`, marked.
