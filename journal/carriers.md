# What believes, and what only carries

## The problem

The network and its hops were 12,000 of the [trusted core](trusted-core.md)'s 18,790 lines. Packages were cut by subject, so checking a view stood with making, encoding and gossiping one, and every source linked a relay's poller and agent.

## What we did

Each package was cut where a mistake on one side is caught on the other, or can do no more than a hostile peer could. No byte on a wire changed: the golden files are the same.

| in the core | outside | the door |
| --- | --- | --- |
| `directory` | `update`, `agent`, `netfile` | An opinion or a notice counts only if `directory` has verified it, in a field that nobody else can set. So the decoder is no more trusted than the gateway. |
| `link` | `web`, `lobby`, `poller` | They handle only what the pinned TLS has encrypted. |
| `mix` | `station` | The mixer has no socket or clock. It alone decides when a packet leaves, and checks the view as it does. |
| `mailbox` | `gateway` | It is given something to send on, and never an address. |
| `port`, `proxy` | `tether`, `tunnel` | One is given only times, and the other only a socket that already leads to the proxy. |
| `keyring` | `agent` | It erases its own keys as it advances. |

These rows are now 5,700 lines, where the aim was 4,800, and the whole core is under 8,000. No source links a node's packages any longer, and `wick-node` links no `port`.

## What left by judgement alone

Three packages were hardly changed, and **with them the core would be 10,600 lines.** [audit.md](../docs/audit.md#what-carries-it) says what a mistake in each could do.

- **`authority`, 1,850.** One that is wrong is outvoted. But all three run the same code, and a mistake that evicts sound relays would narrow everyone's paths. We looked for a check in the source, such as refusing a view
  that has lost most of a layer. Promise 5 forbids it: one relay in each layer must be enough.
- **`x25519`, 665.** It is treated as the other cryptographic libraries are, since tests hold it to the standard one's bytes. Nothing tests its timing.
- **`charter`, 115.** It decides who the service is, and the service is taken to be hostile anyway.

## What went wrong

Nodes came to decode through the table that sources share, which built each value under one lock. A hostile node's update of ten thousand signatures would then have held up the authorities'. We found that by reading
the change again, and the table now has a lock for each first byte of a hash.
