# 093: a browser test gave an upload hardly more time than it is meant to take

**How it showed.** "an upload survives the killing of the source" waited 150 s in vain for its receipt, in a run of the suite at a load of up to 385. The whole scene took 149 s on a quiet machine, and 160 s on a busy one.

**Cause.** The test is wrong. Its limit is meant for a hang, but at the default pace of 5 MB a minute its 12 MB take 144 s.
That run recorded no progress, so that it was slow and had not stalled is an inference. The new check says which, and has not been run against a real stall.

**Fix.** The same upload must move on at least every 60 s, and end within 200 s. That is stricter of a stall, and less strict of the whole: about 3.5 MB a minute now passes, where 4.7 was needed.

**Cost.** None to the system.

**Found by** the project's own tests, run as a whole.
