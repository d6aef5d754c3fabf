# A library that another module can use

## The problem

Every user of the library was inside this module, where Go lets it name internal types. A test that walks all exported declarations found 37 places that
showed one. `intake.Config` embedded `node.Config`, so from outside no literal could set `Listen`. `wick.Network` was an alias, and brought the directory's
methods with it. `intake.Listen` retuned the whole process's collector, once a second. And to test a service, a developer had to start a network of processes.

## The types (32d2afc)

- **`wick.Network` is a struct of its own**, and not an opaque handle. A handle was less code, but a program could then not carry its network as a literal. A literal is
  held to the same checks as a file. The chain of replaced authorities stays private, since a source learns it from the network.
- **The lab's hooks travel in the context**, as `net/http/httptrace`'s do. They see packets and views, which are internal. The other ways were a field of type `any`, which
  hides the type and still shows the field, and a second `Listen` handed out through a variable. Only `DialContext` became public, as it is for a source.
- **Aliases became types.** An alias of an internal type compiles from outside, but its methods are documented nowhere. The price is a few conversions.
- **`lanternpost/fanout` became public.** The newsroom's errors are of its type, so a caller needed it anyway.

## The collector

A field such as `Config.SteerCollector` was the smallest change. But the setting is the process's, and two nodes in one process would fight over it. So the same code is now
`internal/command/garbage`, which each program starts for itself. Others are told to set `GOMEMLIMIT`; we have not measured a node under that. A test refuses any
process-wide call in our own code that the library links.

It cannot hold etcd to that. Merely importing `intake` puts three pages on `http.DefaultServeMux`, one of which shows the command line, and 68 metrics in Prometheus's default
registry. Starting a node sets raft's default logger. Undoing those would be changing the process too, so [the guide](../docs/services.md#your-own-process) warns of them.

## wicktest

It is a thin public face on the `testnet` and `testservice` that our own tests use. Making those public would have shown hooks, views and liars. A simulated
network in virtual time would be quicker and repeatable, but etcd and the relays' loop need real sockets, and a developer wants to test against the real thing.

The first version took 1.9 to 3.2 s to start (four runs). We suspected the disk, but a memory file system was no quicker. It was all timers:

| wait | was | now |
| --- | --- | --- |
| the guard listens for other nodes | 0.3 s | kept: it is there for safety, and a test should run what ships |
| a lone node waits for a leader before it stands | 0.5 to 1 s | it stands at once, in production too |
| gateways that have just told sources of one view hold back the next | 0.75 s, and sometimes twice | the gateways start last, so their first view is whole |

| the mean of ten, on 32 cores with a load of 60 to 100 | to start | with a session and one echo |
| --- | --- | --- |
| one node | 0.50 s | 0.98 s |
| one node, 10% loss at each hop | 0.52 s | 1.33 s |
| three nodes | 0.68 s | 1.21 s |

`go test -run xxx -bench . -benchtime 10x ./wicktest` repeats that. Each network takes its own address in 127.0.0.0/8, so it runs on Linux alone.

The proof from outside is a test that makes a new module, runs the README's commands in it, and then the README's test and some of wicktest's own. A second `go.mod` in the
repository would have gone stale with each new dependency, and would not have tested the README.
