# 156: a reconnection that failed removed the link to the source's folder

**How it showed.** With the folder named by a symbolic link, as to a stick, a reconnection that was given up removed the link. The conversation was then taken for erased, with its unsent document.

**The cause.** A failed try removed the folder "if that leaves it empty", and a link is removed whatever it leads to.

**The fix.** Only an empty directory is removed.

**The test** is `TestAReconnectionThatIsGivenUpLeavesTheLinkToItsFolder`, which fails without the fix. There is no cost.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
