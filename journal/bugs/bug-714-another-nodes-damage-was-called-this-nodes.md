# 714: a sound node said that its own copy was damaged

**How it showed.** A node that cannot decrypt a value fails a call with "this node's copy is damaged". The caller logged those words as they came, so an operator could have replaced the sound disk. It was shown in a test of the calls alone.

**Cause.** An error travels as its text, and does not say whose it is.

**Fix.** The caller turns "this node's copy" into "the copy at" and the address that answered. Nothing changes on the wire, so it holds for answers from an earlier node too.

**Test.** `TestAnotherNodesDamageIsNotCalledThisNodes`, which fails without it.

**Cost.** None. If an earlier node passes such an answer on, it is that node which is named.

**Found by** a tester, as an unproved lead, and then in a test.

**Attacked,** by reading. [780](bug-780-a-sound-node-called-its-copy-damaged.md) was the same bug, and its fix kept this one from naming the node. This one stays: every refusal passes through it, streams' too, and no caller goes by those words.
