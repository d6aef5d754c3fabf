# 1964: a reply to a conversation that had just begun was called unknown

**Found by** record 10115 `sealed`, at a1ff450c, on a machine that was short of cores. It broke P43, and nothing else.

**How it showed.** All the requests below went through one editor's program.

| seconds | event |
| --- | --- |
| 46.3 to 51.4 | One desk is isolated, and the program's requests stall. |
| 51.1 | A new source is welcomed. |
| 49.2 to 53.0 | A search, which ends as incomplete. |
| 51.3 to 52.9 | A reply to the new source gets a 404. |
| 52.1 to 53.0 | A reading of that conversation gets a 200. |

**Cause.** While the program's follower has last heard that a cell is silent, it guesses that a conversation which no cell has named to it is gone. A list asks for changes by itself, and puts
a new conversation in the backlog before the follower has heard of it. The guess was then filed as a later fetch than the reply's own, and so outranked the desk's true answer.
The record does not show the program's calls to the desks. This order of them fits its events, and gives the same 404 in a test.

**Wrong guesses.** A stale read at the desk that had been isolated, and teams closed by a node that could not read them. By the code, the first waits for a majority, and the second spares a conversation with no team.

**Fix.** The program guesses that only of a conversation which the follower has itself found to be gone. Any other waits until a cell names it, or all answer.

**Test.** `TestAConversationThatOnlyAListHasHeardOfIsNotCalledGone`, which failed before.
