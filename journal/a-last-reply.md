# A last reply

**The problem.** Only a reply agrees to a close, and the intake deletes a closed session within minutes. A source that was away for longer was told that data may be lost:
[1254](bugs/bug-1254-a-good-end-called-lost-data.md) and [1351](bugs/bug-1351-a-crash-during-end.md).

**The design.** Before it deletes the keys, the intake seals one more reply, with every stream's report and no data. It keeps that by the check of the keys, which every knock has, and sends it at the end of the verdict *unknown*.
What is kept names no session or box, and the service can no longer read it. It shows only the day, the source's life and a length. An earlier source ignores it, and an earlier node passes the pages over.

**A wrong guess.** The first build sent it as an ordinary reply, so that earlier sources would gain too. Its test then had a source told of a good end by a service that had gone back to a backup.
It is the intake that notices such a loss, from the source's packets, and here it has had none. So the source now compares the reports itself, and an earlier one, which cannot, still hears *unknown*.

**Costs.** The commit that deletes a closed session rewrites a page of up to 4 KiB. A cell has at most 1,024 pages, for some 30,000 sessions, and keeps each reply for 30 days.
After that, or after an abort, the source hears *unknown* as before.

| not taken, and not built | why |
| --- | --- |
| keeping ended sessions longer | that keeps their keys |
| a verdict from the tomb | a session with no records of its own has none, and a box's is under another ID |
| keeping the replies in memory | a source may be away for days, and nodes restart |
| a key for each | keys are what the spool's index is short of |
