# A proxy that fails closed

**The problem.** `ALL_PROXY` and `torsocks` were both ignored in silence. Under `torsocks`, `strace` showed 817f1e4's
`wick ping` connecting straight to both gateways, and its ping came back as if all were well.

**The library reads `ALL_PROXY`, and not only our programs.** Otherwise each program built on Wick would repeat the fault. If the caller
also gives a `DialContext`, that is used to reach the proxy: it may only be counting bytes, and must not switch the proxy off.

**We use `x/net`'s SOCKS5 client, but not its `FromEnvironment`,** which connects directly if it cannot read the variable,
and for whatever `NO_PROXY` lists. Here a setting that cannot be honoured is an error, and `socks5` leaves names to the proxy as `socks5h` does.

**`torsocks` is refused.** It replaces the C library's `connect`, which Go does not call. We could have guessed its settings and
used them, but a wrong guess about someone's proxy is worse than an error that gives the right flag. We know it by
`LD_PRELOAD`, and so miss a wrapper that works another way; the guide says not to rely on one.

**Each gateway gets its own circuit,** by a made-up SOCKS name and password. Otherwise an exit could see Wick
beside the source's browsing, and one dead circuit would cut both links.

## Through a real Tor client

Tor 0.4.9.11: three authorities that are also exits, and a client, in one network namespace with `wick-lab up` (10% loss at each
hop, holds of 100 ms) and a real desk. The network file named its gateways by names that only the Tor client could resolve
(`MapAddress`). One run, on a busy machine, with `strace` on the source's `connect` calls.

| | |
| --- | --- |
| 200 pings, direct | 69 came back; median 0.65 s |
| 200 pings, by `ALL_PROXY` | 82 came back; median 0.71 s; 2 connections, both to Tor |
| `lanternpost chat --proxy`: opening, and a first message saved | 5.4 s, and 2.4 s more |
| Tor's own list of streams | two, on different circuits |
| a document of 3 MB, to its receipt | 22 s |
| the Tor client is killed | "The proxy cannot be used" after 3.1 s |
| it is started 13 s after it was killed | the waiting message is saved 2.4 s later |
| connections in all that conversation | 34, every one to Tor's port; none to a name server |

Two attempts before it failed by our mistakes, and so tried the failures. In the first Tor never started. In the second the lab had drawn
addresses in 127.192.0.0/10, which Tor keeps for itself and refuses. Each time the source was told which kind of trouble it was within 7 s, and
`wick ping` connected to nothing but the proxy.

**Not tried:** the public Tor network. Its circuits can take longer than a link's ten seconds to build; a second try uses the same
name and password, and so should find the circuit ready. Many exits allow only common ports, so gateways should listen on 443.
