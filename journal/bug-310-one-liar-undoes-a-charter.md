# 310 and 360: one lying authority undid a revocation while another was down

**How it showed.** With two opinions, a new source sent to a revoked node, or under an old card. And (360) if the liar signed no charter at all, the thief's report could retire the cell.

**The cause.** The earlier of two charters was elected. With none elected, a revoked certificate was only uncertified, and its node's report was believed.

**The fix.** No charter is elected if the missing authorities could have decided for a later one. With no charter, no node's report is believed.

**The test.** `TestOneAuthorityUndoesNoCharterWhileAnotherIsDown`.

**The cost.** While one authority is down, a service is out of the view for as long as the other two differ: a moment at each change of its charter, or for as long as one lies or has stopped too. An authority that is down still votes for 12 minutes, so a liar can delay a revocation by that long.

**Attacked.** A liar alone changes nothing: with three opinions the election is as it was. With another authority down it can take a service out of the view, but it could before, by signing no charter or by evicting the nodes. So the new cost is only the moment at a change of charter, and that is less harm than sending to a thief. By reading, sources keep their card and their count of revocations through such a view.
The 12 minutes stay open: `TestOneAuthorityUndoesNoRevocationWhenAnotherHasJustGoneDown`. To heed one authority's word of a revocation would close them, and let one authority and a service stop chosen sources, with none down. That was not built.
