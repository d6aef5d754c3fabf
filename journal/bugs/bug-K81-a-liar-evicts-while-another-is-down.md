# K81: one lying authority can evict any node while another is down

**Open.** Found by the attack on the fix for [310](bug-310-one-liar-undoes-a-charter.md).

**The cause.** A node is listed only if two authorities list it.

**Why no rule of counting mends it.** A source has two opinions. X lists a node with a key, and Y does not. Either Y lies and the node is sound, or X lies and the key is X's own. The source sees the same in both cases.
To list the node would let one authority choose the keys of a whole path, whenever another is down.

Two ways round that were worked through, and not built:

- *The missing authority's last opinion breaks the tie.* Its keys last a day at most. Meanwhile the liar can bring back a relay that has left with its old key, which is the attack `evicted`.
- *Nodes sign their own keys, and one authority's word lists a node.* The liar then keeps dead and hostile relays in the view, which is [403](bug-403-dead-relays-in-the-view.md) at its will.

Either buys availability with safety. A network of five authorities outlasts one that lies and one that is down.
A liar can no longer take a service out [by its charter](bug-K110-no-charter-while-an-authority-is-down.md), but it can by evicting its nodes.

**The test.** `TestOneAuthorityEvictsNoNodeWhileAnotherIsDown`, marked.
