# K114: a stranger on the roster gave a service a cell that was always down

**Found by** the work on [the root key](../root-key.md), which left it unsolved.

**How it showed.** Where nodes hold the root, a node on the roster that claimed the service and never ran made a cell that was waited for.

**The cause.** Such a node has no list of its fellows, and believed the roster. The charter has since come to list the cells.

**The fix.** It leaves out a node that has shown no certificate, in a cell that the charter's list lacks. In a listed cell a stranger has no address, and is asked nothing.

**Not done.** To leave out every node with no certificate: authorities that restart forget a real node's too, and a retired cell that was never emptied would go missing.
For the same reason nothing changes on keys that have no list, and a cell that a node already remembers stays until the root retires its number.

**The test.** `TestAStrangerOnTheRosterAddsNoCell`.
