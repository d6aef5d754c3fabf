# 2594 and 2595: what files for sources left

**2594, by reading.** `Cloak.AllowDownload` only adds, and any block that a source makes is charged first to what was agreed. `Conversation.Discard` tells the session nothing.
So a source who agrees to 100 MB at the fast pacing, and cancels at once, leaves some 113,000 blocks to be drawn in that life. That is no more than they agreed to.
To see the drawing, have `hoard`'s liar forge reports of a long bulk stream to a fast source that has agreed to 100 MB: it got 10,900 to 18,700 blocks in a minute, where the budget is 4,096.
The mend is a call that sets what is left, in place of one that adds.

**2595, on the real programs.** Slow the buckets to 0.3 s a request, post 40 MB to `C/files` of the editor's program, and kill one end once a few parts are in.

| killed | the caller gets | filed | left behind |
| --- | --- | --- | --- |
| the editor's program | a closed connection | nothing | nothing: the parts had gone within 4 s. No page and no line of the audit log tells of the attempt. |
| all three desks | 503, "It is safe to try again" | nothing | 16 sealed parts, which were still there 40 s later. The code removes them after an hour, which was not waited for. |

A retry under the same `id` filed the file once. To resume, the editor's program would have to keep the file, which is now only ever in memory.

**Mended.** For 2595 see [the editors' outbox](../editors-outbox.md). For 2594, `AllowDownload` takes a negative size, and a conversation takes all back when a download ends or is cancelled.
A call that sets what is left would not serve `wick-connect`, which adds as its client reads. A second call was built first, and did not fit the trusted core's bound.
No forged report is needed to draw the blocks: a flood on the chat does. In 30 s it got 13.7 MB through to a source that had cancelled, against 6.1 MB to one that had never agreed. `TestACancelledDownloadLeavesNoBlocksToDraw` now holds the two within a quarter.
