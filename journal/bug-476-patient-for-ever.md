# 476: a quiet source was not told that a restore had lost its session

**How it showed.** `record/run 4601 restore` broke P13 once. A source was welcomed just as the cell was lost, and wrote nothing. The restored cell ran for two seconds, and was then away for twenty. After 280 s the source had still not been told.

**Cause.** A restore calls for a few knocks and for first aid. The knocks can be lost, as when the cell is away again. A quiet source's aid is patient, and so begins no silence, and it stayed patient for as long as enough of it was on its way, which each new supply saw to. Each also put off the next probe. So neither silence nor probes led to a knock. The less loss the view shows, the fewer supplies are enough, and the longer it lasts. The record has no trace of a source's packets: this is from the simulation of the same faults.

**Fix.** Once a patient supply has lapsed with no snapshot since it left, the aid that follows a first round is prompt. That begins a silence.

**Test.** `TestAQuietSourceWhoseFirstAidGoesUnansweredLearnsThatItsSessionIsGone` fails without it. The time from the cell's return until the source is told, over ten seeds each:

| loss at each hop | longest before | longest after |
| --- | --- | --- |
| none | 59 minutes | 72 s |
| 1% | 16 minutes | 99 s |
| 10% | 204 s | 214 s |

The record's run, made once more, held every promise. That shows little, since the same source was then welcomed 25 s before the cell was lost.

**Cost.** After an outage of more than 17 R, a quiet source that was giving first aid through it is answered sooner, so those saves are less spread out, and it may show the service as away. Neither was measured. The rule looks only at time and snapshots, and at no gateway.

**Tried.** To count the lapse of any supply, and not just a patient one, told these sources no sooner, and changed the transcript `aid-lost-whole`.
