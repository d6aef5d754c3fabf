# Attacking the last changes

A model that wrote none of them tried the changes after 290a5ddf on the real programs, as processes on loopback. The network had one relay in each layer, holds of 20 ms and no loss.
Runs are of 742fe931, or where marked † of 46fd63d4 with the mends of 2921 and 2922. The scripts drew their times at random, with no seed, and are not kept here.

## Found, and mended

Each has a test that failed first, and its run was repeated on the mend.

- **2921. A page never rested while it showed a preview.** The notice above that was dated `time.Now()`, so each look was a new version. The wait for news answered 296 times in 3 s, and now not once.
  Nothing then counted as shown: a source read four replies and voided the codename, and editors were told that those were surely *Not seen*. By reading, the two notices of a gap did the same, and have the same mend.
- **2922. Voiding during a preview gave no warning.** Of 400 unread replies 4 had been shown, and the rest were erased as they came. The page and the terminal now say that more is coming. They do not refuse, since the source may be in danger. Only the page's warning is tested.
- **2924 †. Deleting did not free a full folder,** if the documents were of a conversation whose own upload was waiting. Removal waited for that conversation's mover, which waited for room.
  On a disk of 1 GiB, 36 MB were deleted, and no receipt came in 150 s. A mover that is between two tries no longer counts, and the receipt came 3.5 s after the deletions began.

## Found, and open

**2923 †. A restore replaces a running cell if a firewall rejects its connections to the authorities.** A lone desk was cut off from its buckets. The restore ran in a network namespace that reached those, and not the desk.

| the three authorities, to the restore | it |
| --- | --- |
| all answer; one answers and two are silent; all are silent | refuses |
| one is silent, and two connections are rejected | **succeeds, with no `--force`** |

The five replies that the old desk had confirmed since the cut were lost, one of them after the restore had ended. [The design knew this](what-a-restore-cannot-know.md), but the manual said that authorities out of reach call for `--force`.
By reading, a network file with old addresses does the same. Taking a rejection for silence would mend it, but a restore with the authorities down would then need `--force`, which skips the other checks too. So it wants a switch of its own.

**A held-up file's name outlasts its conversation** in its editor's notices, which last a week. That is added to K55.

**A folder of 64 MiB is beyond help †,** as 321 says. One honest document of 16 MB filled the log's tenth, by way of the spool, and deletions then got only a 202.

## What held

**The budget.** The liar was the desk's program with its replies forged. On the download's stream each reply claimed a terabyte, and brought half of a piece that never ended.
It answered on every block, or on one in eight while it kept the rest. It counted the distinct blocks that the unchanged `lanternpost chat` sent it.

| the source | seconds | drawn, answering on all | on one in eight | allowed |
| --- | --- | --- | --- | --- |
| default pacing, and a yes to 100 MB | 15 | 937 | 894 | 1,216 |
| turns `/fast` on, with offers and no yes | 15 | 1,183 | 1,223 | 1,216 |
| a yes to 2 MB | 30 | 4,180 | 3,230 | 4,450 |
| the same, through a pause of the service | 20 | 1,132 | 620 | 1,536 |
| a yes to 100 MB | 15 | 47,329 | 772 | 114,853 |
| cancels that, and 88 kB that was queued goes on | 25 | 1,596 | 700 | 1,957 |
| queues 100 MB behind the 88 kB | 15 | 940 | 296 | 1,217 |
| the same, after a kill of the service | 20 | 1,172 | 344 | 1,537 |

One figure is 7 over. That stretch has the end of one run of the session and the start of another, since `/fast` opens the folder again, and each has its own burst of 256. We take that for the cause, and did not prove it.
Left for 150 s with a yes to 100 MB, the liar drew 120,528 of 123,501, and fell from 2,450 a second to 64 when the agreed blocks ran out. That source printed its credentials' size, at most 18,016 bytes. Keeping blocks only slowed the source, so the full 64 KiB was never approached.
A message left within 0.5 s after each run. One yes to `/fast` covers every later file until the conversation is locked, though each still needs its own yes to be fetched.

**A file's readers,** in a sealed newsroom of three desks. A file waited in the outbox of a killed program while the conversation was restricted. The editor who was left out got a 404 from his program and from a desk, for the file and the export, and found nothing by search.
When its own sender was shut out meanwhile, it was refused, and its copy removed.

**The outbox.** Of 14 files of 20 MB, with the program, all desks or both killed, or a desk paused, 11 arrived once with their bytes. In the other three the program was killed within 0.4 s, before it had answered, and nothing was filed or left.
Two of those had no copy yet. The third had one, and presumably no key to it, since the start removed it. No file under any program's folder or temporary folder had the bytes or a name in the clear. The buckets were in memory, and were not searched.
A repeat after the file's deletion, or after 1,120 replies, filed nothing. Other bytes under its id got a 409.

**Previews †.** In 205 views nothing was twice or out of sequence. They were of a new device through a kill of it and of the desk, an old device, a removed editor's newest replies, and a withheld history. The last three showed no reply early.

**Reads from memory.** Three writers and three readers used one conversation at random desks while its source talked, through five pauses and four kills. None of 773 reads was behind a confirmed write or an earlier read.
All 784 replies and 232 tips arrived once.

**A lone desk's reads †.** Four times its buckets fell silent, and 0.3 to 1.05 s later it was killed and its disk removed. After each restore nothing was missing that had been confirmed (110 replies), read (417 reads) or shown to the source.

**Devices †.** While a guesser used up her address's tries, the right factors failed with eight false devices, and passed with her own. Once that one's tries were used up, her second device still passed.
A device is bound to the authenticator's secret alone, so two accounts that share one, as our first script's did, share their devices.

**`GET /api/shards`** needs a token, and three desks listed the 60 once each, before those faults and after.

**Redials †.** One gateway dropped or hung every connection, while the other was away for 8 to 11 s. A waiting reply came 1.8 to 2.5 s after that one's return, or 1.0 to 5.1 s if the first hung: three tries each.

## Only read

- **Dozers.** One whose gateway has died hears mild news from one link, and not from the sooner of two. A service that wakes it 10 s after a change of view would find it behind one time in two, against one in four.
  That hints at whose gateway it was. The `outage` attack already tells that of a busy session, and better.
- **Redials.** A source redials sooner if either link has just had a reply. So a gateway that drops a link learns whether the other gateway passed a reply in those seconds. It mostly sees a copy of that itself.
