# The newsroom's part in sealing

[end-to-end](end-to-end.md) has the protocol. This is what the network, the desks and the operator's commands had to do for it. The options that lost were judged on paper, unless they have a figure.
All figures are single runs on three cores of a shared Xeon, with one node, by the benchmarks in `lanternpost/newsroom/vault_bench_test.go`.

## What filing costs

The rule was that sealing adds no record and no commit to an opening or a reply. The introduction is in the head, and is filed by the step that welcomes its source.
The design also put it in the head's spare. It is left out, since a head that is made from its spare fails the session, and the next session sends another.

| the mean of 20 openings, each with a reply of 200 bytes | plain | sealed |
| --- | --- | --- |
| records | 2 | 2 |
| their bytes | 795 | 1,363 |
| commits around the opening | 9.8 | 9.75 |
| commits around the reply | 5.7 | 6.2 |

Those commits include the source's supplies, which come at random, so the last two rows show only that nothing large was added.

## Erasing a source's wraps

A withheld history must not open with the codename and a seized disk. But a reply that waits must still open, until it is saved.

| option | |
| --- | --- |
| Overwrite the wraps in the spool at the choice, and encrypt them when they are folded. This was the design. | Two mechanisms. With no archive a choice rewrites up to 128 MB, over many steps, and each later receipt rewrites a page. |
| Mask each wrap as it is filed, under one key | A withholding would have to keep that key for the replies that wait. |
| **Mask each as it is filed, and give replies a chain of keys** | Chosen. A choice zeroes two fields of the head, and no page changes. It costs 64 bytes in the head and in its spare. |

A withheld history leaves out what is folded, but must have the audience entries. So the last 64 are also kept in a record of their own, which only a conversation with such an entry has.

## Telling editors' programs what has changed

| option | |
| --- | --- |
| The spool's revision as a cursor | A packed head has its pack's revision, and a deletion leaves nothing to find. |
| A time in each head | Clocks differ, and heads forget the time of day on purpose. |
| Summaries in each answer | A node that restarts would send every summary again, to every editor. |
| **A ring of IDs on each node, and a checksum of each summary** | Chosen. A cursor has a place in the ring of each node that it has met, so a load balancer costs one census for each node. |

A census names every conversation with its checksum, from memory. One of 100,000 took 30 ms. Their 3.4 million entries took 19 s to read, and the benchmark spent about 60% of that work making the segments up.
The checksum costs each card 16 bytes. A program deletes only on the word of `Logs`, since a node's cards may be behind.

Teams are enforced from the personnel, whose hash the list signs. A table of members that the editors' program supplied would have let any editor put a false one back after a restore.
A team with no member is closed to nobody, or nobody could carry its conversations to the safe. A source that first chooses a team lifts an earlier restriction, which could otherwise shut out the whole team.

## Sealing what was stored

The conversation's key changes, and its segments are written again under the new one. So copies that a bucket keeps are useless.
The new name follows from the old key, so that a sweep at the same time leaves the new segments alone. The design's `wick key revoke` was dropped: nodes keep their old keys for reading, so it would erase nothing.

| 3,000 folded conversations, of 34 entries on average | a second |
| --- | --- |
| 16 at once, three steps each | 74 |
| 128 at once, two steps each | 534 |

The two changes were not timed apart. Before them, 99% of the waiting was for steps. Encrypting takes 0.8 ms for each conversation.
The first version left every unsaved reply plain. `make record` found those of a voided conversation, which no source can ever save, in a seized spool. They are now sealed.
A retry of a reply from before gets a 409 afterwards, since its mark may no longer say anything of its text.

## A list that the desks hold back

The design had any node's operator hand it to the authorities. But an authority keeps one link for each identity, so the command would have thrown the running node off.
An authority reads a folder instead, and the others learn from its opinion.

A list could also mark a source, if only some gateways published it. In `list-flicker`, 14 of 25 brief lists reached a gateway, and the service named 16 of 96 gateways, as luck does. In `list-vote` it named none.
Neither was run with an authority away, which is [still open](bugs/bug-530-a-liar-while-another-is-away.md).

## The default

A masthead with no keys for messages is refused only if its root has signed no masthead and certified no node. So a newsroom that exists can still change its greeting.
The same test sets `converted`. Nodes that ran on the root itself leave no trace in it, so the command prints its answer, and the file can overrule that.
