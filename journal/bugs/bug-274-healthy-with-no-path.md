# 274: `/healthz` was green with no path left

**How it showed.** With every gateway stopped, or every relay of one layer, a source's message waited, and the desk said that all was well.

**Cause.** A node looked only at its own links to the first layer, and none of none is not too few.

**Fix.** It names a layer, or the gateways, of which its view has none. It gives up no shards for that, since no other node would do better.

**Test.** `TestANodeSaysWhenNoPathIsLeft`.

**Cost.** None.

**Found by** a tester of the operator's tools, on the real programs.
