# How much an auditor must read

We wanted a list of the code that decides whether a source stays anonymous, and a test that keeps it to 8,000 lines. Our guess at its size was 7,400.

The list in [docs/audit.md](../docs/audit.md) was drawn from the threat model instead. Code is on it if a mistake there could tell a service, a node or a watcher where a source is,
or which session is whose. That came to 18,789 lines of Go, for all systems, with comments and without tests.

| lines | where | why it could not be left out |
| --- | --- | --- |
| 3,423 | packets, paths and hops | they are the mixing itself |
| 6,226 | the directory and the authorities | whoever shapes a source's view chooses its paths, or marks it by its keys |
| 4,447 | the source's side of the session and the supply | the service can provoke these, and sees all that they do |
| 3,660 | links, the proxy and the choice of gateways | they decide who sees the address |
| 1,033 | the tip line's dialling, and its pages | they decide when anything is dialled, and what a browser may fetch |

Three lists were considered.

- **Packets, paths and hops alone** would fit the budget. But several ways to a source lay elsewhere: a renewal of blocks that named a gateway, an opinion shown to one gateway early,
  a redial that a newsroom could order. An auditor who stopped at that list would have missed those.
- **Everything that a source's program links** needs no judgement, but has translations and PDF parsers in it, and lacks the relays and the authorities.
- **Whole packages, less a few named files,** is what we kept. A new file in such a package counts without anyone remembering to list it.

So the aim is missed by more than half, and the test holds the list to its present size. The document names a first day's reading, of 5,859 lines.

The test is weakest where only some files of a package are listed, as in the root package and in `lanternpost`: it sees imports, and not calls within a package.
