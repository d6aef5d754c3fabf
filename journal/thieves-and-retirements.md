# What must outlast a restart goes on the authorities' disks

## The problem

Tests from the outside found four faults in 6dc7c98 with one cause. Authorities kept nothing, and relied on a running node, or a gateway, to tell them again.

- With no honest desk running, a restart of the authorities made a revoked server the newsroom again. They took a gateway's charters only if its update changed their view, and it did not once they had signed.
- That server could then send no charter at all, and sources sent documents unsealed.
- A retired cell came back as down, since its nodes were gone and nobody had their reports.
- A source that was away while its cell was retired waited for ever.

## Options

| option | |
| --- | --- |
| take charters from every opinion that a gateway hands back | Kept, for an authority with an empty disk. Alone it fails when the gateways restart too. |
| **an authority saves its last opinion** | Kept (74aed8b). It is signed and has a parser already. Only charters and retirements are read from it, and those never go back, so an old file is harmless. |
| gateways save the charters | Not built: a dozen more machines would need a disk, and they are not trusted. |
| other cells answer for a retired one | Not built: a source would have to knock at a cell that is not its own, and a cell be believed about another. |
| **the source reads it from the view** | Kept (389c6be). A cell that is merely off the roster counts only after two minutes with no answer, since rosters differ while a lone node is replaced. |

A node with no charter in the view is now sent nothing.

## The spare root

A masthead signed with the spare copy of the root was dropped for the other copy's, which had revoked since. Refusing that needs to know which card came first, and counts cannot say: the
spare's is lower whenever the other has signed twice. So a card's serial is now the time of signing, and catching up takes the later card and the higher count of revocations (38f4e7c).
A signer whose clock is far wrong can still lose a card. `wick key show` prints its date.

## One node against the others

A node on the roster could have an authority verify 10,000 countersignatures under the lock that heartbeats need, and get its ration afresh by dialling again. Authorities now read only
the opinions of an update, outside the lock, and ration them by identity. The same attack sent 9.7 GB in three minutes, and no node was evicted, against 20 times before. Gossip links had the same
flaw, by reading, and have the same mend.

A padded link that did not read cost a gateway 125 KiB. It costs 17, now that a pull is not answered while the last answer is unsent. The kernel's buffer is not in either figure.
