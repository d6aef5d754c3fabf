# 310 and 360: one lying authority undid a revocation while another was down

**How it showed.** With two opinions, a new source sent to a revoked node, or under an old card. And (360) if the liar signed no charter at all, the thief's report could retire the cell.

**The cause.** The earlier of two charters was elected. With none elected, a revoked certificate was only uncertified, and its node's report was believed.

**The fix.** No charter is elected if the missing authorities could have decided for a later one. With no charter, no node's report is believed.

**The test.** `TestOneAuthorityUndoesNoCharterWhileAnotherIsDown`.

**The cost.** While one authority is down, a service is out of the view for as long as the other two differ: a moment at each change of its charter, or for as long as one lies or has stopped too.

**Attacked.** A liar alone changes nothing: with three opinions the election is as it was. With another authority down it can take a service out of the view, but it could before, by signing no charter or by evicting the nodes. So the new cost is only the moment at a change of charter, and that is less harm than sending to a thief. By reading, sources keep their card and their count of revocations through such a view.

**What was left.** An authority that is down still votes for 12 minutes, so with it a liar could outvote a revocation for that long.

**Its fix.** A charter with more revocations than the majority's is elected from any one opinion. The root signed it, so no authority can make one up.
We had feared that one authority and a service could then stop one gateway's sources. But gateways now take an authority's opinion from the other two ([506](bug-506-a-sources-gateways.md)), so all of them hear or none does.

**Its test.** `TestOneAuthorityUndoesNoRevocationWhenAnotherHasJustGoneDown`. One case of `TestOneAuthorityHoldsNoCharterBackAndBringsOnlyARevocationForward` had asked for the old rule, and now asks for this one.

**Not changed.** A new card with no revocation still needs a majority, so the same two can keep that back for those 12 minutes. A card is not how a thief is shut out.

**Found by** the outside review of 2100203, where it looked at security.
