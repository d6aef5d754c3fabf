# K53: a temporary file stays in the archive's folder

**Found by** record 10020 `lone-upgrade`, in [the refused work](../refused-work.md).

**How it showed.** After everything was deleted, the folder had an encrypted file whose name began with a dot.

**The cause.** A desk was killed within `durable.WriteFile`. Such a file goes with its document or conversation. One that belongs to neither stays, since `Folder.Parts` does not list it for a sweep.

**Not mended.** A sweep should see those files, or a desk should remove them as it starts.

**The test.** That seed, by timing.
