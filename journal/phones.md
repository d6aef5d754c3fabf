# Phones

`gobind` skipped `Dial`, `Open`, `OpenReader` and `Send`, since each takes a context, an array or a struct by value. `lanternpost/mobile` wraps the same code in strings, numbers and one interface.

The listener is told of differences in the history, and not of `Events`. An event can be lost to a crash, and may not use the conversation. So an app needs no catching up of its own.

`gobind` is run from a module that the test makes. In `go.mod` it would raise the versions of `x/tools` and `x/mod` for everyone who imports Wick.

Once, by hand, the generated Java and C ran on a desktop JVM, with stand-ins for Android's log and `Context`. The manual's example sent a tip to a sealed newsroom, had its reply, and resumed.

## A changed network

A phone's old connections die in silence, and the source found out by a ping. `Session.NetworkChanged` dials the same gateways again at once. It also tells the session that it was cut off,
since a new link can be up before the old ones are known to be down.

`TestAReplyComesSoonAfterTheNetworkHasChanged` gives these, in seconds from the call. It runs in virtual time, with holds of 450 ms, no loss, and no delay on the links. A real phone adds its handshakes.

| the reply is written | left to find out (5 each) | told (10 each) |
| --- | --- | --- |
| as the network changes | median 9.6, at most 25.5 | median 0.7, at most 1.5 |
| 5 s before the call, and is lost | median 8.9, at most 14.8 | median 0.4, at most 1.3 |
