# 476: a quiet source was not told that a restore had lost its session

**How it showed.** `record/run 4601 restore` broke P13 once. A source was welcomed just as the cell was lost, and wrote nothing. The restored cell ran for two seconds, and was then away for twenty. After 280 s the source had still not been told.

**Cause.** A restore calls for a few knocks and for first aid. The knocks can be lost, as when the cell is away again. A quiet source's aid is patient, and so begins no silence, and it stayed patient for as long as enough of it was on its way, which each new supply saw to. Each also put off the next probe. So neither silence nor probes led to a knock. The less loss the view shows, the fewer supplies are enough, and the longer it lasts. The record has no trace of a source's packets: this is from the simulation of the same faults.

**Fix.** That of [236](bug-236-quiet-source-not-told.md), which has the same cause: a knock every 90 s while patient supplies go unanswered.

**Test.** `TestAQuietSourceWhoseFirstAidGoesUnansweredLearnsThatItsSessionIsGone` fails without it. Before it, a source was told as late as 59 minutes after the cell's return.

**Tried, and taken out.** A second rule, written before 236's was there, made the aid prompt once a patient supply had lapsed. With it the record's run held every promise, which shows little, since the same source was then welcomed 25 s before the cell was lost.
The test passes without that rule, and 236's test fails with that rule alone. It would also have had a crowd of quiet sources answered at once after a long outage, which patient aid is there to prevent. That was not measured.
These are the longest times from the cell's return until the source is told, over 40 seeds each of outages of 20 s, one minute and five:

| loss at each hop | 236's rule | both |
| --- | --- | --- |
| none | 111 s | 91 s |
| 1% | 141 s | 108 s |
| 10% | 163 s | 221 s |

After five minutes' outage the median is about 80 s, and was about 35 s with both.

**Do the knocks show where a source is?** They take slots that there are anyway, and ask for no higher rate. A source that was unanswered for half an hour was above the quiet rate for 5 s, with the second rule or without, and sent 148 packets to the service without it.
Constant pacing grants no other rate (read, not run). Each such packet does show the service a tick of that source's clock, as any does: see 503 in the README.

**Found by** the record, in the run named here.
