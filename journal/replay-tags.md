# Replay tags that cannot fail open

A relay must refuse a packet that it has seen, for as long as the key lives: two hours by default. At
250 packets a second that is 1.8 million tags, in a process that may have 64 MiB in all. A relay alone
in its layer sees forty times that.

We reasoned about three tables and built one.

| | bytes a tag | when it fills |
| --- | --- | --- |
| a Go map of whole tags | 20 to 40 | too large at the ordinary rate |
| a Bloom filter | about 4, all of it from the start | must be sized for the worst rate on every relay, or drops ever more fresh packets |
| 1,024 growing tables of 32-bit hashes | 5 to 11 | refuses, at 2²⁶ tags |

The hash is keyed for each table, because a sender knows its own tags and could otherwise pile them on
one slot. Ten of its bits choose the table and 32 are stored, so a fresh packet is mistaken for an old
one less than once in 2 million at the ordinary rate, and once in 65,000 at the limit. The opposite mistake
cannot happen. A table doubles alone, so no growth stalls the loop.

The limit is shared by all live keys. A full node drops everything and stops its heartbeat. Leaving the view
ends its generation, and it comes back with new keys and no tags. At first we left this to the probes, so that being
full needed no code of its own. But nothing probes an intake node, which would have stayed deaf until its next key expired.

Nothing is saved. Tags on disk would have to be synced before each packet left, and a restored disk
would still bring back a key with too few of them. Keeping the keys only in memory too makes that state
impossible; the cost is that a restart kills the blocks that pass through the relay, as a crash of any
length would have anyway.
