# 1407: a script voided over a hidden reply

**Found by** the third outside test of the clients.

**How it showed.** An editor replied, and then got a new laptop. A script's `/show`, `/void`, `yes` said that no reply is hidden, erased the reply unprinted, and exited 0.

**Cause.** A script's `/show` did not wait for the replies, and a voiding did not count a hidden reply as a reply.

**Fix.** `/show` waits. A script's `/void` fails over a hidden reply unless that run has given `/show`, and then prints any that came since. It checks before its question and after the answer. `View.Replies` counts hidden replies, so a person is asked again if one comes meanwhile.

**Test.** `TestAScriptVoidsOverNoHiddenReply`, which fails without the fix.

**Cost.** A script that voids a conversation with a hidden reply must give `/show` first. Printing it unasked would show what a thief may have written. Failing at each new one would let a newsroom keep a codename alive by writing.
