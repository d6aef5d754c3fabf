# 330: the rest of an upload stayed under a stolen key

It was mended with [309](bug-309-keys-after-a-revocation.md), which has its cause, mend, test and cost.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
