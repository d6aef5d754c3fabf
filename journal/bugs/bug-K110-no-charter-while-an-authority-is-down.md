# K110: a service waited while one authority was down and two differed

**Found by** the attack on the fix for [310](bug-310-one-liar-undoes-a-charter.md), whose cost it was.

**How it showed.** The view had no charter, and so none of the service's nodes, until the two agreed.

**The cause.** The earlier charter might be a liar's, and the later had no majority.

**Tried, and undone.** The view had the charter that it would have if the missing authorities held the latest. The wait ended.
But two readers of that change found what it gave a liar while another authority is away. With the root's help it could show one gateway a card first. And if the other voter had just restarted with no charter, the liar's stood alone, however old.
That bought availability with safety.
