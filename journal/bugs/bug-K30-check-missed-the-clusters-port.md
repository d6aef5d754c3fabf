# K30: `check` passed a file that used the cluster's port twice

**Found by** a developer, by trying other inputs.

**How it showed.** `run` then refused the file.

**Cause.** The cluster's address was not among those compared.

**Fix.** It is, in the form in which the node listens on it.

**Test.** `TestCheckFailsIfEditorsAreGivenTheClustersPort`.

**Cost.** None.
