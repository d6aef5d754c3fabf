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

That missed the aim by more than half.

## A door

A quarter of the list was the source's session, because it *could* see gateways and paths, and not because it needed them. Three ways to take it out:

- **Say that some of its files do not matter.** They shared one struct, so nothing would have held that.
- **Keep the whole supplier in the core.** But how many blocks to make, and when to renew them, goes by the view alone, but for one bit: whether a pair of blocks has lost both its gateways.
- **A package that wraps the session** (5d5b32f). The cloak has the mailboxes, paths, credentials, budget and slots. The session asks it for so many blocks, and for a level, and is called when a slot is due.

We took the third: 4,447 lines became 856, and every transcript stayed the same to the byte. The cloak now enforces the user's top rate, where it used to rest on congestion control's good behaviour.
The handshake and the change of keys left too. They decide who reads a tip, and the service is taken to be hostile anyway.

The door is not shut on everything. The session still has the time of day, and so could write it into a packet. A clock of its own, from a random origin, would mend that, but the keys' age is saved by it.
[audit.md](../docs/audit.md#left-out) lists what a mistake could still do. `TestWhatIsLeftOutIsBlind` reads names, and not types, so it stops a slip, and not someone who means harm.

## The sum

With the same done for the directory, the links and the hops, the list has 7,947 lines. What is left out is of two kinds. For some 9,000 lines of a source's protocol, and what carries its bytes, a test shows that they can open no socket.
For the gateways (2,288 lines with their helpers), the nodes' agent (1,483), the authorities (1,839) and the curve (665), nothing does. A source must fear a hostile one of those anyway, but a mistake would be in all of them
at once. **By the first list's own rule, the figure is 14,200.**

## Mutants

`make mutants` runs gremlins, which changes one operator at a time, and runs that package's own tests. The share is of those that it tried, with a time-out counted as caught. It does not try a constant or the
condition of a `case`, nor a line that only another package's tests reach.

| caught, of those tried | before (2100203) | after | not tried, after |
| --- | --- | --- | --- |
| `pressure` | 217 of 294, 74% | 252 of 282, **89%** | 81 |
| the blocks' part of `supply`, and then `cloak` with the pacer | 102 of 171, 60% | 148 of 178, **83%** | 8 |
| `sphinx` | 45 of 47, 96% | unchanged | 21 |
| `pace` | 29 of 31, 94% | unchanged | 1 |
| `mixnet` | 7 of 8 | unchanged | 25 |
| `charter` | none: its tests are `directory`'s | | 17 |

Both of the first two changed in between, so the mutants are not the same ones. The pressure machine's levels were held only by transcripts, which seldom stand on an edge; each is now tried from both sides.
What survives there is mostly `<` for `<=`, and the arithmetic of prices and portions. In the cloak it is that too, with the growth of slices, the count of memory, and how many blocks in a row avoid a relay.

**The rest of the core was not mutated:** the directory, the links, the port, the proxy, the hops and the root package, which are some 6,000 of its lines. Most of their tests run real networks, and we had two busy cores.

## The twelve guards

Twelve guards could once be removed with every test green. We removed each again. A copied certificate, an unreadable masthead, another cell's keys, the stubs' rate and the takeover's fence are caught, and are now plants.
So are twelve changes to rekeying, of which we kept none as a plant. Overwriting a database that is in use crashes its test. The rush has gone. **A retired cell's seats** still had no test, and now have.

Sites, watermarks, and links that come back sooner took the list past its bound of 9,000 lines. The bound is now 9,500. Nothing was moved off the list to meet it.
