# Reading the network as an enemy would

The packets, links, nodes and directory had passed their tests, the attacks and the outside check. We then read every
line, asking what a peer, a liar or a wrong clock could make of it. Nothing was found in `sphinx` or in the replay tags.
Each fault below now has a test.

| who | could | now |
| --- | --- | --- |
| any peer | grow a link's backlog without end: `crypto/tls` answers each key update by itself, under our limit | such a write ends the link |
| sources | use up the open files of a gateway that had no view, which took links and never read or closed them | they wait in the kernel's queue |
| a node struck off the roster | keep its links | it is hung up on |
| a relay | change the view 40 times in 40 s, with no strike, by withdrawing its key and offering it again | a list of keys only moves on in time |
| a lying authority | make every update 285 KB, for an honest 3 KB, with a thousand made-up nodes | an opinion twice the bulk of the majority's is ignored |
| a gateway | be the second witness to its own old view, by hanging up | witnesses are counted by identity |
| a service | stop its `constant` sources' cover, all at one instant, by leaving the view | cover then ends at a gateway |
| a clock that was ahead | silence its authority for as long as it had been out; all three, the whole network | an opinion from the future gives way |
| a full replay table | leave an intake node deaf, and in the view | the node leaves the view, and so gets new keys |
| a busy peer | be hung up on in mid-handshake after 2 or 3 s, and be dialled again | that limit is for connecting alone |
| an operator | forget `hold`, and run a network that does not mix | it has no default |
| an operator | move a source's two gateways, and lock it out even with the new network file | it follows them |

The outside check had been setting clocks three days ahead all along, on any machine. It passed because two authorities
are enough, so a fault that a majority hides needs a test of its own.

One price was paid. An authority whose clock falls far *behind* used to vote on, by signing just after its last opinion.
It now counts as down until the clock is put right, because it cannot tell this from having been ahead.

## Relay tests on a starved machine

They failed with packets shed for overload, so we suspected the shedding. It was right: the overload was real. The
tests' networks had a mean hold of 5 ms, at which each relay makes as many loops and ticks as it may, and one such network
takes a third to a half of a core under the race detector. The tests' own packets ask for no hold, so the mean could be
the usual 450 ms. With sixteen networks on one core, under the race detector:

| | failed |
| --- | --- |
| before | 12 of 54 |
| with the patient handshake alone | 12 of 54 |
| and a mean hold of 450 ms | 0 of 54 |

## The units

`systemd-analyze verify` (252) passes both. We followed `docs/deploy.md` on one machine, with a mount namespace for each
of nine nodes and a lone desk, and ran the units' own command lines as `wick`, with no capabilities. All 72 system calls
that they made are in `@system-service`; they opened only IP sockets, mapped no executable memory, and opened files for writing only
under `/var/lib/wick`. Every metric that the alerts name exists. **They have still not been started by systemd itself.**

## CPU

We profiled a warm-up of 1,900 sessions in 18 s, kernel included, with AVX-512 IFMA, hoping for a plain win outside the
curve. There was none. A gateway spends 24% on handshakes, and 36% in system calls. At a relay the ladder is 21%, the payload
cipher 15% (half of it the library setting up its key), and system calls 19%. A source's dialling is 7.5%, and
no function of `sphinx` or `port` costs it 3%.
Without AVX-512, on the AVX2 path, the curve is 46% of a relay, 21% of a source and 5% of a gateway. One run each, on a busy machine.
