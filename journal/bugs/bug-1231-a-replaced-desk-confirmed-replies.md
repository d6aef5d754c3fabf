# 1231: a desk that a restore had replaced went on confirming replies

**Found by** the second outside test of the operator's tools.

**How it showed.** A lone desk was out of reach, and was restored elsewhere. Once it could be reached again it confirmed replies that never arrived, and let a removed editor read.

**Cause.** Losing the tenancy stopped only its use of the archive, and the authorities tell nothing to a node that is off the roster.

**Fix.** A node is *superseded* if the archive's tenancy has passed from its cluster to another, or if the roster, which it fetches from the gateways while it hears no majority, lacks it and has only strangers in its cell. It then keeps out of the view, and its desk answers 503. Undoing either brings it back.

**Test.** `TestADeskServesNoEditorOnceAnotherClusterHasTakenOver`, `TestANodeLearnsThatTheRosterHasGivenItsCellToAnother`.

**Cost.** Two more small reads of the archive every 5 s, and during an outage a connection to each gateway as often. Whoever can write a tenancy to the bucket can stop a cell until `take-over` is run, and so can a desk's file that names a bucket which another copy has used.

**Option that lost.** A lease, under which a desk stops unless it can show that it is the live one. Then a bucket or authorities that are down would shut editors out.

**What is left.** It looks every 5 s, and a desk that reaches neither the archive nor a gateway cannot learn.

**Narrowed.** A desk that reaches no majority of authorities, no gateway and not its archive now answers 503: `TestADeskThatCouldNotLearnOfItsReplacementServesNoEditor`. It takes all three, so no one outage shuts editors out. The cost is that editors beside a desk whose uplink is down cannot read.

The 10 s stay. So does a desk with a folder or no archive that reaches no gateway: it sees just what it would if the mix network were down, and the restore shares nothing with it.
