# 1246: a spool full of uploads hardly drained if the service answered them

**Found by** a test of a service behind `Accept` that echoes.

**How it showed.** Four uploads of 3 MiB filled a spool of 4 MiB. Their echoes had not come back after two minutes.

**Cause.** At the cap a stream had room for 1 KiB of answer. A service that answers as it reads then frees 1 KiB in each round trip.

**Fix.** The answer may also take an eighth of what its upload still holds in the spool.

**Tests.** `TestAFullSpoolTakesTheAnswerToOneReadOfAnUpload`, and in `make known-bugs` `TestASpoolFullOfUploadsDrainsWhileTheyAreAnswered`. The first 4 MiB now drain in 20 s. All 12 took 109 s on a busy machine, much of it in waiting for etcd to compact.

**Cost.** Sources that never read can take an eighth more of the spool. Uploads stop at 1 3/4 of the cap at the latest, so that stays under twice the cap. A larger share would not.
