# 320: a root that was named by a link was copied off its stick

**How it showed.** After a revocation the link had become a file with the secret in it, and the stick had no record of the revocation.

**The cause.** The new file was renamed over the link.

**The fix.** A key file is saved where its link leads.

**The test** is `TestARootThatIsNamedByALinkStaysOnItsStick`. There is no cost.

**Found by** the outside review of 2100203, where it looked at the operator's tools and the source's side.
