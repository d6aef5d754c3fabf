# Converting what earlier commits stored

## The problem

Level 5 gives conversations permanent names, and deletes the code that copied them from session to session. That code was the only
reader of levels 3 and 4. Levels 1 and 2 were already refused: 085e5acd told their operators to go back and run `finish-upgrade`,
which had nothing to finish. So four layouts had to become one, with nothing lost at a crash, and with no trace of them in the newsroom.

## Fixtures first

`internal/rigs/fixture` has one tip line from each of 6dc7c98, 2100203, d3680e4e and 085e5acd: about 1.1 MB each, written by those commits' real programs
on loopback addresses, with every API answer. The source's program never ends a session, not even at `/erase`. So my first story packed only its
voided conversation, and my second, which broke the protocol through `wick-connect`, did too: it hung up before the desk could drop the state. I noticed when a benchmark
looked for a packed conversation by name. Level 4's fixture was written again, with a wait. Levels 2 and 3 have only the void one packed.

Each spool's log has every commit since it was made. Replaying that gives some 250 real moments a fixture, among them every stage of a return, a voiding and a deletion.
That is a better test than any state that I could have staged, and takes about a second.

## Where the conversion runs

| option | |
| --- | --- |
| In each session's step, beside the old release | No pause, but the newsroom keeps both models for a release, and returns must work across them. |
| In each session's step, after a pause | A commit for each of 900,000 conversations, and two more to unpack and pack it. A step cannot see that another session has copied it. |
| Offline, on one stopped desk, with the others wiped | The operator must choose the right disk, and `install.sh` and `finish-upgrade` no longer do the job. |
| **On the raw keys, by the leader, before any node has a shard** | A megabyte to a commit, vaults rewritten in place, the whole cell in view, and no network needed to test it. |

Only the last was built. The others were judged on paper.

**The level and a note rise together.** The write that raises the level also makes the key `convert`, so no node can see level 5 without knowing that the records are not.
A key that says "done" would have been wrong the other way round: a salvage that lost it would convert a spool twice. Every commit of the conversion
swaps that note, so it is the cursor and the fence at once.

**A session changes in one commit, or is staged.** Level 1's log is under keys that level 5 uses for other things, and may be far larger than a commit. So large changes are
first saved under `staged/`, and then made. That took 40 lines, where a restartable rewrite of each table would have taken an argument for each.

**It waits for `finish-upgrade`.** I considered converting as soon as every node ran the new release, which would keep the pause short with no operator. But that
is irreversible, ends every session and retires sources' programs, and on a lone desk it would follow an unattended restart. A spool that has just been restored does not wait, since its backup is the way back.

**The status succeeds during the pause,** and says so in capitals. The earlier documents and `install.sh` wait for it after each restart. Had it failed, they would have stopped half way, with the line down.
For the same reason `finish-upgrade` only warns if the charter has no list of cells: the root is in a safe, and a mistyped codename that waits loses nothing.

**Levels 1 and 2 took no new command.** `salvage` already reads a stopped disk without etcd, and `restore` already makes a cluster of that. The streams' part of a session's state
turned out to be the same in all four levels. Only level 1's archive had to change, since its parts have no checksum. I had assumed that only its folder differed.
A restore with no memo suspends every account, and those levels wrote no memos, so the conversion tells the desk that this era is sound.

I first gave the engine a public API in `intake`. No test outside that package could then kill it between two commits, and no other service needs it. It is now `internal/service/rewrite`, and reaches the node in its context.

**A second reader found two faults, on the real programs.** A level 1 folder that was not mounted passed for one whose parts had all been rewritten, so its documents could never be read. The step now fails for any verified part that is in neither form,
until the operator says that it is lost. And a conversation with no key was given a random one, so a backup that was converted later got another, and missed the memo of a voiding.
That key now follows from the box's ID. The lookup key would also cover a return between the backup and the upgrade, but would stay in a void conversation as a test for its codename. Such a key is no secret, so the first fold draws another to seal with. It also keys the IDs of replies, so that conversation's own source could confirm a guess at a script's `id`.

## What was measured

The pause was up to 167 s for a full line of three desks. In memory a packed conversation takes 15 µs (`BenchmarkPackedConversations`), or 14 s of the 56 s
that a lone desk took for 900,000. The rest is the store: reading the vaults three times, and some 700 commits of a megabyte, one after another. Overlapping those with the
rewriting could save perhaps a quarter. It happens once, so I left it.

With `-kills 1`, each of three desks was killed in turn while they converted 310,000 conversations, one of them staged. They were ready after 28 s, and the inbox had all 310,000.
With every program's clock 3 and 400 days ahead, the fixtures that I tried still opened.

## What is not covered

- Two conversations under one codename, in two cells, keep one ID. Parting them needs every cell to be up at once, and a comparison in the newsroom that level 5 has just deleted.
- A lossy salvage of an earlier level is tested only with whole copies, with and without a head.
- Levels 1 and 2 are tested with lone desks, and without `install.sh`. An empty cell of three of each was salvaged and restored once, by hand.
