# 2125 to 2128: what outages showed

[outages](../outages.md) has the rig. The passing of the lead has since [been replaced](../one-cluster-confirms.md), with its test.

## 2125: a leader that alone is cut off from the archives (narrowed)

Have both buckets leave the leader's requests unanswered, and serve the other two desks. After 19 s, kill all three and remove their spools.
`restore` says that the log ends 19 s too soon. With that time as `--died`, every message and reply of those seconds is missing. No receipt was given meanwhile, and a deletion got a 202.
Left for a minute, the lead had moved, and the restore lost 0.3 s.

The log's lag is no sign to `health`, which waits 10 s for the archive's own probe and then 20 s more. A follower could put the segments for a leader that cannot, or the lead alone could move sooner, as it does for a slow disk.
By lag alone, the second would move the lead in every outage that all desks share, since they notice it at different moments.

So once every archive trails, the leader and a follower ask for an empty listing by turns (`archiver/reach.go`). The lead moves only if the follower succeeds three times, and the leader fails twice in between, with twice the patience.
A node does that at most once in five minutes. In `TestTheLeadMovesOnlyIfTheLeaderAloneIsCutOffFromTheArchives`, archives that are down, full, slow or hung for all move nothing.
On the real programs, with every disk lost 12 s after the cut, one reply of 0.01 s before was lost.

Left: a leader that can list but not put. And, by reading, `health` gives the lead back to a more central node until its own probe fails. The comparison belongs among its signs.

## 2126: a whole log passed for stale, after a restore that was cut short (mended)

Restore, start the desks, and lose their disks again just after their first snapshot. Restore again, with the time that it prints. `restore` reported nothing amiss, but the desks
suspended every account and withheld every history. The first cluster had not yet saved its era, so nothing said whether it had been stale.

An origin now carries the last eight eras from which it descends by current recoveries. `TestRestoresThatWereCutShortAreStaleOnlyIfOneOfThemWas` has both sides, and the real programs passed with three desks and with one.
If the restore that was cut short was stale, the next still is, and only the desks' logs say so.

## 2127: slow archives (narrowed)

Have both buckets hold each request for 1.5 s, and lose every disk. A lane puts a segment and then lists, and begins no other meanwhile, so the log ended 2 to 3 s early.
A lone desk takes an archive that trails by two beats for down, and lost 12 writes that it had confirmed, the oldest 2.04 s before. `/healthz` had failed within 3 s, but passes now and then while that lasts.

A lone desk now goes on only if the archive also failed its last try, has left a survey unanswered for 10 s, or has no log to add to. The last keeps a new archive from stopping a full desk for minutes.
`TestALoneNodeLosesNothingToSlowArchives` lost dozens of confirmed writes before, and none now.
The price, on the real programs: an archive that hangs holds writes up once for 11 s, against 3. At 1.5 s a request, the median reply was saved in 5.8 s, against 0.1, and a source's message in 12.9 s, against 1.3.
The script that found this gives a page 5 s, so after the restore it now ends with no verdict. Given 20 s for a page, the restored desk served after 32 s, with all 78 confirmed writes. Overlapping a lane's puts and listings would shorten the wait, and help three desks too. That was not tried.

## 2128: a silent minute

Have one bucket take connections and answer none, and run `restore`. `archive.CheckOwner` has only the client's own limit.
That limit stays, since a slow archive may have the later log. But `restore` now asks each archive for its mark in the background, and after three seconds names any that is silent, with the way round. One that begins to hang later is not named early.
Test: TestARestoreSoonNamesAnArchiveThatHangs.
