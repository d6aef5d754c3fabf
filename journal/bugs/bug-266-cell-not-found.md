# 266: a cell that was listed could not be found

**How it showed.** By reading. If no node has named the cell of the file that it was given, `wick cluster` adds that cell at the end of its list. 3a7307e made the search of such a list a binary one.
With cells 1 and then 0, neither was found, so an order to either would be answered "this node knows of no cell".

**The fix.** The search goes through the list, as it did before. It costs nothing that could be measured in a list so short.

**The test.** `TestACellIsFoundWhereverItIsInTheList`, which fails without the fix.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
