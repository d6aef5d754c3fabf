# One rule for who may read

## The problem

The desk asked two questions, of the restriction and of the team, at six places, and forgot the second at others. It also asked which teams were *closed* to an editor, so whatever it did not know was open.
Outside tests showed both: tips that every editor could see (1003, 1008, 1010), and tips that none could (1004, 1005, 1007).

## The choice

`lanternpost/internal/readers` has the rule: a reader is a member of a team that has the conversation, and is named if it is restricted. Its zero value admits nobody.
*Stranded* is defined by that rule, so a conversation cannot be both hidden from all and uncounted.

## Options that lost

These were weighed by reading. None was built or measured.

| question | chosen | what lost, and why |
| --- | --- | --- |
| how a request carries membership | the list of closed teams, whose last number now closes all above | A list of the editor's own teams is plainer. But a submission is binary, so that needs a new level, and a node that ignored it would open every team. |
| who knows membership | the node that takes the request | The conversation's owner cannot wait for the key store within a step, and would answer "not found" to members just after it starts. |
| an heir outside an ended team | the hand-over adds team 0, restricted to the heir | A field for the heir changes every head. Taking an audience entry for team 0 as the safe's was the cause of 1008, since a desk cannot see who signed it. |
| a team whose only key is removed | it leaves the list, and the personnel keep its number and name | If it stayed in the list, sources would be offered a team that nobody reads. |
| an account with no key | is kept out of its teams until it has one | Letting it in would leave the documents to a stolen laptop's sign-in, and the tips uncounted. |
| a new team with an ended one's name | is another team | Giving it the old number would hand the old conversations to whoever is ticked, with no word. |

## The model

`TestWhoMayRead` draws enrolments, removals, teams, restrictions, hand-overs, new keys, expiries and returns. It runs the real key list, threads and safe, tries each message with every key, and shrinks a failure.
It has no desk or device, and so no restore, salvage or cut-off cell. It draws 12 stories, and has passed once with 150.
