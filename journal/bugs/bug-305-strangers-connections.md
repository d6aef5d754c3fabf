# Bug 305: connections with no sign-in held any amount of memory

**How it showed.** 100 connections from one address, each with 250 posts that never sent a body, held 207 MiB of a desk. Handshakes at the peers' port had no limit either.

**Cause.** Nothing counted them.

**Fix.** `internal/base/porch` counts the connections that have shown no sign-in, and the requests on them: 2,048 at the editors' port, and 1,024 at the peers'. Beyond that, the address that has the most loses its oldest. An editor's connection takes 32 requests at once, and has smaller buffers.

**Test.** `TestStrangersConnectionsMakeWayAndAnEditorsStays`, `TestStrangersHandshakesAreFew`.

**Cost.** During a flood, an editor who shares its address can lose a connection that has yet to show her sign-in. 1,024 handshakes at the peers' port can still hold 256 KiB each.

**Attacked.** With many addresses, the rule turned on the newcomer: see [446](bug-446-a-crowd-fills-the-porch.md).

**Found by** the outside review of 2100203, where it looked at security.
