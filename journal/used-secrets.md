# A used secret with no `Return`

**The problem.** A program could call `lanternpost.Open` with a secret that has a conversation, and not set `Return`. If it came to another cell, it began a second conversation there.
That needed no failure: it was enough that the first cell was closed or full, or that a new cell came earlier in the secret's order.

085e5acd's manual told programs not to do this. It said that a taken secret fails the new session, and that "one that begins twice can still do so in two cells". It also said that no other cell can hold a beginning up,
and programs that follow it rely on that. So whatever is built must leave a newcomer free to begin while a cell is down. The options were argued, and not measured.

| option | |
| --- | --- |
| Return first, and begin only when every cell has said no | Always right, and what package `source` does for a typed codename. But every earlier program's newcomers would wait for as long as any cell is down. |
| Have `NewCodename` mark its secrets as fresh | A `Secret` is 32 bytes that programs draw for themselves, store and copy. Those would wait as above. |
| Copy every lookup key to every cell | The copy is late or it blocks, which is the same choice again. A seized cell would also show every codename's use. |
| Search at every beginning | A call to each cell for each newcomer, where nearly all have just drawn their codename. |
| Search unless the program says `Fresh`, and pass over a cell that is silent for 2 s | Built. It is one value of the hello's second byte, and one flag in the head. With one cell it costs nothing. |

**Then it was changed.** While a cell is silent, the others cannot tell a fresh secret from one of that cell's. They must either keep both waiting or begin both. Beginning both was the default, and gave a wrong answer (bug 220).
So a search now waits for every cell, as a return does, and a program says `Fresh` to be spared that. Two beginnings under one secret, in two cells at one moment, can still each miss the other. They come to different cells only if their program names one, or the secret's first is closed or full for one of them.
