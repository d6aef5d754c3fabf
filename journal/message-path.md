# An editor's message costs one commit

## The problem

Once the lab's editors wrote through the real desk, `newsday`'s p99 went from 1.84 s to 5.31, and `worst-minute`'s
to 15.8. Nearly all of it was spent before the desk said "saved", in the surge of 2,400 messages a second. A message
waited for two reads by a majority, a commit for the audit log, perhaps a read of its conversation's line, and its
own commit. A conversation's next message waited behind all of that.

All runs here are on eight virtual machines, with 4 cores for each intake node, and each was made once. The machines
differ from run to run, and within one, so compare only what is said to have shared them.

| `newsday` | seed | desk's wait, p50 and p99 | reply, p99 | network's cores; the intake's | largest intake |
| --- | --- | --- | --- | --- | --- |
| 817f1e4 through the desk | 202 | 0.088, 4.39 s | 5.31 s | 7.44; 3.83 | 1,240 MiB |
| one commit, trusted sign-ins, batches (a3d650c); profiled | 301 | 0.031, 1.00 s | 2.09 s | 6.14; 3.22 | 1,285 MiB |
| and [less work in the store](less-cpu.md) (as in 5b315ce) | 303 | 0.031, **0.145 s** | **1.82 s** | 4.95; 2.13 | 1,329 MiB |

The second row also has the [inherited stock](inheriting.md), so these runs do not part its gain from this one's.

## The audit line rides with the message

The line could have been one of the conversation's records. But it must outlive the conversation and be listed by
time, so deleting would have had to copy it, and listing to merge. Instead a session's step can now set a shared
entry in its own commit (`intake.PutEntry`), and the line has the key and the value that it always had.

Before, the line was written first, so failed attempts were logged too. That matters: a 409 tells an editor that a
guessed text is wrong. So the owner writes the line even for a repeat or a refusal, and after any error the desk writes
it again by itself, under the same key. It gives the error only once that has worked, and a 503 otherwise.

## A sign-in is trusted for a second

| option | why not |
| --- | --- |
| read this node's copy, with no majority | a node that is cut off would let a removed editor in for ever |
| watch the accounts and logins | the same, unless the watch proves that it is fresh, which is a lease again |
| check the login inside the message's commit | it helps only writes, and ties every session to the accounts |
| **a lease** | chosen |

A node trusts a check for a second from when it began, and renews it in the background after half of that. Signing out,
removing an account and replacing one wait 1.1 s before they answer. So the old rule still holds: once the desk has
confirmed it, no node accepts that sign-in. The price is that second. It rests on clocks that run at nearly the same speed; a virtual
machine that is frozen with both of its clocks could let in one more second's requests when it wakes.

## Batches

A client can keep order only by waiting for each answer. If requests take longer than the gaps between messages, its queue
grows for as long as the burst lasts. With `POST …/batch` the queue goes as one request, so a message waits for two
requests at most. The lab's editors never wait to fill a batch. Letting a message name the one before it would save
the first of those two waits, but the owner would have to hold messages that come early. That was not built.

## A wrong guess

We expected that to be all, and p99 was still a second. The next guess was HTTP, since in the first node's log no group
took over 0.17 s. But another node's took 0.73 s, and a third of the conversations were that node's. It is in
[less-cpu](less-cpu.md).

## Not done

Calls and records are still JSON. In the profile of a3d650c all decoding of it was 3.4% of the intake, which did
not seem worth a hand-written format for a head of thirty fields. An opening still takes a swap and a commit to join its
line; at ten openings a second they did not show.

## With a node dead

**This is not shown to be cured.** `worst-minute` was run once (38f887b, seed 305), on the machines of the last row above, and it jammed before any fault. One machine of
relays reached 97% in the last seconds of the openings. From then on the sources and the relays stayed near their limit, with 6.1 million packets
forward in place of 1.8, and 74% of replies lost. Reply p99 was 83 s, 184 sessions never opened, and no promise was broken. We have not found
out why the jam kept itself going.

Until the surge, the desk answered in about 40 ms. The surge then came on top of five times the usual writes of blocks, and of a compaction. After the kill, groups
took 0.1 to 0.8 s for twelve seconds, and **the desk's p99 was 6.7 s** for the sessions that had opened early. From three seconds on the editors ask a second node too, which added a third to the requests.

Later, with the jam mended, a kill left the desk's p99 at 0.4 to 1.5 s, and a real power cut at 5.0 s. In that run the takeover was not the delay:

| seconds after the cut | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| editors' messages saved | 2,242 | 2,641 | 3,000 | 2,427 | 1,402 | 915 | 1,051 | 1,433 | 1,984 | 1,581 | 2,927 |

Both survivors slowed together, on three of their eight cores, which points to etcd's one thread. A gateway had lost power too, so each of the surge's 2,000 sources was then due to replace
its 64 blocks, and all of those are saved. A compaction would look the same. Both guesses turned out right: see [rush](rush.md).
