# Bug 311: a sign-out was confirmed while another cell still took the sign-in

**How it showed.** With two cells cut apart, a sign-out answered 204.

**Cause.** It dropped the list of cells that had not heard.

**Fix.** It was mended in 3a7307e: a sign-out answers 202 and names them. The first case passes there.

**Test.** The 202s for `/api/logout` and `/logout` in `lanternpost/desk/cells_test.go`.

**Cost.** A cell that is cut off still takes the sign-in until the link heals, as the answer says.

**Attacked.** By reading, against a request that is given up halfway, a cell that fails otherwise than by silence, and a retired cell: each is named, or accepts nobody.
A sign-out at a cell that had never heard of the sign-in gave way: that is [361](bug-361-signed-out-and-still-signed-in.md).

**Found by** the outside review of 2100203, where it looked at the promises and the project's own admissions.
