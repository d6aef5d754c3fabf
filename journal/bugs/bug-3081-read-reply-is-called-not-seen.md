# 3081: A reply that the source had read with `/show` was called "Not seen"

**Found by** the outside test of the newsroom's logic, after an editor had a new laptop.

**Cause.** A voiding named the last reply with a good signature, though a hidden one can be shown too.

**Fix.** It names the last reply that was listed.

**Test.** `TestAScriptVoidsOverNoHiddenReply`.

**Cost.** A hidden reply that was never opened is "Perhaps hidden", and no longer "Not seen".
