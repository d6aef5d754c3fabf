# 3881: desks looked for a lost row for ever, even after its blocks had expired

**Found by** the outside test of reply blocks. With the shelves deleted and 590 replies waiting for absent sources, three calm desks used 0.35 cores for 0.24.

**Cause.** Only a supply or a new life ended [the wait for a late row](bug-3053-a-late-shelf.md), and it was saved with the session.

**Fix.** An owner gives up two key lifetimes after it loaded the session, when no inherited block can work, and saves that.

**Test.** `TestALostRowIsSoughtOnlyWhileItsBlocksMayWork`.

**Cost.** One commit for each such session. Until then, two hours by default, the looks cost what they did. A new owner within that time counts afresh, since a bequest has no date.
