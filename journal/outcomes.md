# Every line of the audit log has its outcome

**The problem.** A line is written before its action (P57), and was worded as if the action had been done. At 085e5acd a refused deletion read "deleted", a shut-out editor
"downloaded a document", and a label that reached eight conversations of nine was logged for nine, while the editor saw only an error.

| option | commits: a reply, any other change | why not |
| --- | --- | --- |
| Log afterwards | 2, 2 | A desk that dies in between leaves an action with no line. |
| Save every line in its action's commit | 1, 1 | Only some actions are one commit. A download has none, and a bulk action 2,000, in several cells. |
| Overwrite the line with its outcome | 1, 3 | By then it may be in a bundle, which never changes, or in the cell that inherits a closed one's log. |
| **Add a copy that has the outcome, under the next key** | 1, 3 | Chosen. Readers join the two. |

The copy has the same time and conversations, so redaction moves both to the same place. One function writes it, when a request ends, so a new route cannot forget it.
A message's line is now saved only once a message is taken, and says "done". If the desk got no answer and wrote "unknown", the commit's line wins.
Readings and searches are logged once their answer is in hand, and so need no copy.

**What is left.** If a batch stops half-way and its desk dies just then, the line says "done" of the whole batch. If a line and its copy fall in two bundles and then lose
their time of day, they show apart, as one "unknown" and one with the outcome. A page of the log now has 50 to 100 events.

**Lines that lose their time** are still in no order within their day. Their order among other lines would give the time back, so the page says so instead.

**A double click** abandoned the first request and logged two deletions. The page now drops the second press, and a desk has identical deletions take turns, so the second is logged as not done.
