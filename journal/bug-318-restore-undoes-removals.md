# 318: a restore brings back removed editors and void codenames

**Still open.** `TestARemovedEditorStaysOutAfterARestore` and `TestAVoidCodenameStaysVoidAfterARestore` show it, and are marked.

**The cause.** A removal and a voiding are recorded only in the spool, and a restore is for when every spool is gone.

**No fix was built.** If the bucket is lost too, nothing is left that knows of them. If it survives, each could leave a sealed note there, which a restored cluster reads before it serves.
That would make a voiding wait for the bucket, and show the bucket's provider when one happens. For editors, a restore could instead void every account, as a revocation does.
