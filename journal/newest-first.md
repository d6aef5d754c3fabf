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

## Measured

`BenchmarkNewest` returns to 10,000 sealed messages, through holds of 450 ms and 10% loss at each hop, while the last session is still open. It leaves out the codename's stretch.
With a preview of 16 KiB, fifteen returns showed the last reply after 5.0 to 14.8 s, with a median of 7.1. Two took over 10 s.

Most of that is five trips one way: the opening, the probe and the preview. The size matters a little. In virtual time, forty returns each, to 1,000 plain messages:

| preview | median | 37th of 40 | slowest |
| --- | --- | --- | --- |
| 16 KiB | 7.5 s | 10.5 | 14.8 |
| **6 KiB** | 7.2 | 9.1 | 12.6 |

On the real programs, with 400 long replies, holds of 20 ms and no loss, from pressing the button: 6.1 and 6.6 s in Chromium's WebAssembly, and 4.8 to 5.1 s in the program's page. The rest came after 20 to 23 s.
