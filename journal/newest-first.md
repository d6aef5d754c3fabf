# A long history shows its newest messages first

**The problem (K100).** A return sends the history oldest first, at the pace of a source's reply blocks. A sealed history of 10,000 messages took 103 s, and the person saw nothing until then.

| option | | |
| --- | --- | --- |
| Send the history backwards. | on paper | A verdict rests on the audiences before it, the order on the order of arrival, and a reply's key on the one before. Each would need a second rule. |
| Welcome first, with a gap, and fill that later. | on paper | The source could write at once. But every standing, the heads of the chain and the team would be decided twice, in the rules that have had the most bugs. |
| A faster source. | on paper | A watcher would see it. |
| **A preview** | built | The newest entries go ahead as frames of their own kind, and the history follows unchanged. |

The device keeps a preview in one record beside its log, and no rule of the log reads it. So states, order, receipts and what a kill can lose are as they were.
It is dropped when the history is open. A device that reconnects gets one too, and shows what it did not have.

**What is shown.** If the newsroom seals, a preview is judged by the same `Take` as a history, on a copy of the thread, and the newsroom's last 64 audience entries come with it.
What lies between is unknown, so the rule is narrower: only what is verified, was written to the team of the source's own messages, and names no audience that is missing. Anything out of order hides all of it. The rest waits for the history, and its verdict there.

**The newsroom** reads its last segments backwards for at most 2 s, and sends what it has. A withheld history has no preview.

**The terminal** wipes the preview, and prints the whole conversation in its order. Printing only what was missing would have pushed the newest out of sight. A script gets no preview, since it may write as soon as it has entered.

**Not done (2761).** A new device cannot write until the history is here.
