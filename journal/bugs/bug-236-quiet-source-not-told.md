# 236: a quiet source was not told that a restore had lost its session

**How it showed.** In `record/run 7 cells-restore`, six sources that had begun after the backup still showed their messages as saved 200 s after the restore. A cell had been cut off for 15 s just after it.
In the simulator, with no loss but for the first minute, 20 sources were told after 31 s to 58 minutes.

**The cause.** A source knocks only a few times on news of a restore. If those are lost, its first aid goes on, in patient supplies. They are owed no quick answer, so no silence is counted,
and each puts off the next probe, so the knock after every fifth probe seldom comes. A network that reports much loss hid it, since the aid then turns prompt.

**The fix.** A source knocks every 90 s while its patient supplies go unanswered, whatever the reason for them.

**The test** is `TestAQuietSourceIsToldOfARestoreThatLacksItsSession`. The first case was run again, and every promise held.

**The cost.** One knock in 90 s from such a source, in place of cover or of one supply.

**Attacked.** In the simulator, with outages of 20 s to 40 minutes after the restore, with and without a restart of the source, all 192 sources were told.
That took at most 108 s once the network was back, and 275 s if it lost packets. None of 30 whose sessions survived was left knocking.

**Found by** the record, in the run named here.

**The screen said "Connected" until a knock got through.** Now what was heard before a restore no longer counts, so the status has no `Heard` and is not `CaughtUp`, and the screen says "Reaching the newsroom" until the restored cell answers.
`TestWhatWasHeardBeforeARestoreNoLongerCounts`. It costs no packet. Messages keep the label that they had until then.
