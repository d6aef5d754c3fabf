# K39: the root retired a cell that still served

**Found by** the review of the manual's stated limits.

**How it showed.** A slip in `wick key cells --retire` was final. Whenever that cell was down, its codenames were called unknown.

**Cause.** The command looked at nothing but the root's file.

**Fix.** It asks the gateways, as a revocation does, and refuses a cell that has a working node and has not retired itself.

**Test.** `TestTheRootRetiresNoCellThatServes`.

**Cost.** Some seconds if a gateway is silent.

**What is left.** A cell that is down cannot be told from one that is lost, and a root with no network cannot ask. The command says when it could not.
