# One set of screens, at the desk and in the editors' program

**The problem.** With [sealing](end-to-end.md), an editor's keys are in a program on their own computer, which must show the desk's pages and serve its API. It may run no script and no template that a desk sends.
But 31 of the desk's 48 files imported the newsroom or the intake, and so etcd, and some 80 methods each mixed HTTP, the audit log and storage.

**What was chosen.** Package `screens` has the forms, the templates and the API's JSON, over an interface, `Store`, with one call for each thing that an editor does. The desk is a store. The program is another, in front of the desk's.
Each call is a *visit* below the line: the desk checks the sign-in and the role, has the newsroom enforce restrictions, and writes the audit line and its outcome. `desk/store.go` is the whole table of who may call what, and a test goes through it by reflection.

These were judged on paper.

| option | why not |
| --- | --- |
| The program is a proxy that rewrites the desk's pages | A hostile desk would write the page in which keys are used. |
| A line at the newsroom's methods | It needs the least rewriting, but sign-ins, roles and the audit log would then be the program's word. |
| The program uses the documented API | That has no accounts, bulk actions or versions of accounts, and changes names and texts on their way out. |
| Typed errors across the line | Screens act on only five of them. A `Problem` is a status and its words, is compared by equality, and so crosses a wire as it is. |

**What did not cut cleanly.**

- An export is one audit line whose outcome is known only at its end, and only the program can pack it. So `Export` takes a function, and the readings within that have no lines of their own. Over a wire the line is closed at once, and each document is a download.
- A download's line gets its outcome when its reader is closed.
- "All that match" is a list and then an action, as it was. The wait for a double click spans both, so it is above the line. It guards nothing.
- A form's `id` is hashed with its text, and a desk stores that hash. The program refuses a form whose `id` is too short to be random, or a desk could test guesses at the text.
- An invitation is pasted into a command on a computer with keys, so the screens check its shape.

**What it costs.** A request now looks its sign-in up twice, once above the line and once below, both in the node's own memory. A reply takes no further read or commit.
Sixteen scripts sent 8,000 plain replies of 300 bytes to one node, in one process with a test network, on three busy cores. That process took 1.63, 1.73, 1.58 and 1.69 ms of CPU a reply before the split, and 1.44, 1.64, 2.38 and 1.72 after it: any difference is below that noise.
`BenchmarkReply`, which has no store, gave 17 µs for a plain reply and 27 for a sealed one, whose JSON is nearly three times as long. A binary form would save that at the price of a second parser, and was not built.
