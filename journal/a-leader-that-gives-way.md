# A leader that commits nothing gives way

**The problem.** An admission takes a commit. In [3050](bugs/bug-3050-a-full-disk-and-a-restart-stopped-the-cell.md), [3051](bugs/bug-3051-dropping-a-dead-archive-stopped-the-cell.md) and [3052](bugs/bug-3052-a-returned-desk-was-never-admitted.md) that commit waited for the very desk that asked, and sound desks waited for ever.

## The rule

A leader is *stuck* once it has had entries to commit for 3 s, and has committed none. It has longer if every majority has a slow disk. It then says whom it lacks. A stopped desk that sees this asks it to give way (`replica/stuck.go`).

| what holds the commit | the leader | and the desk |
| --- | --- | --- |
| A majority has the entries, and the gate waits for this desk. | stands for election again. The next leader goes on without the desk, with no note, and unlists it. | is admitted as usual |
| No majority has them. | steps down, if the desk is a sound voter and an archive answers | makes a cold start |
| The gate waits for another desk. | does nothing | waits, for that desk or a note |

Only a stopped desk's call sets this off. So an overloaded cell holds no election, nor does one that waits for its lease, which raft's commits do not need.
Each step down doubles the time to the next, until something commits. Otherwise a desk that cannot start could keep a follower from ever being sent the spool.

## The options

| option | result |
| --- | --- |
| Step down on a timer alone. | By reading: it holds elections under overload, and helps nobody unless a desk waits to start. |
| Always step down, and let the desk make a cold start. | By reading: it leaves 3052, since [every cold start needs an archive](a-running-desks-word.md). |
| Go on without any desk that asks to be admitted. | Loses a write, after 336,848 states of the model. A stale leader counts what an old disk had acknowledged, and the excuse lets it past the start that had fenced it. |
| The same, but only for a leader that was elected while the desk was stopped. | Loses none. **Chosen.** |

The desk proves that order itself. It names a term that it saw the leader in while it was stopped, and the later term that it has just seen. The call counts in that term alone, so one that comes late does nothing.

**Wrong guess.** We took the third option for safe, as the operator's word with the desk for its witness. But the word also says that no disk went back, and no desk can say that.

## What it costs

On the real programs chat went on within a second of the desk's return in 3052, and after 7 and 8 s in the other two. Admissions in a cell that commits are as before.
