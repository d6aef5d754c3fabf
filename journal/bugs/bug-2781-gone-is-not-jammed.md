# 2781: a reply to many who had just left held other replies back

**Seen** on running `BenchmarkBulkReply` again, for the first time since nodes began to push back on replies. One single reply waited 11 s.

**Cause.** A node takes unacknowledged writes for a queue. A source that has closed its tab acknowledges nothing, and counts as away only after ten minutes, or 30 s of owing an answer. So 2,000 copies to such sources looked like a jam, while another conversation's acknowledgements showed that it was no outage.

**Mended.** A queue makes acknowledgements late, and those of a source that has left never come. So the budget begins only if over a quarter of those that do come are late.
In the route's model, TestAReplyToManyWhoHaveJustLeftRefusesNoOther had some 5,600 refusals before, and has none. A real flood's first refusal comes up to 0.5 s later there: at 4.55 s and not 4.05 in the steepest, and no later in the two mildest of four. No scenario was run to compare.

The benchmark, on two cores of a busy machine, with the program, the desk and the network in one process. A single reply's wait is until the desk confirms it.

| | the sources | 2,000 confirmed in | a single reply's p50, before and meanwhile | its p99 |
| --- | --- | --- | --- | --- |
| before | have just left | 15.8 and 15.8 s | 50 and 52 ms | 92 and **11,139 ms**; 91 and **11,117** |
| before | are known to be away | 7.8 s | 50 and 49 | 91 and 120 |
| mended, at a higher load | have just left | 15.3 s | 50 and 106 | 126 and 459 |
| the same run | are known to be away | 13.3 s | 50 and 92 | 126 and 244 |
| mended, once more | have just left | 9.5 s | 50 and 57 | 90 and 165 |
| the same run | are known to be away | 8.7 s | 50 and 52 | 90 and 157 |

Two more runs were starved, and gave no figures in their time. A reply to 2,000 sources who are all connected has not been timed.
