# Changing a session's keys

**The problem.** A session's keys never changed, and were in every backup. After a theft they are the thief's, at both ends: he can write to the source on the
blocks that he took, and he can write to the intake as the source, with blocks of his own.

| option | why not |
| --- | --- |
| end every session at a revocation, and return by codename | Every source would see a failure, and an upload would start again. It does nothing for a long session. |
| hash the keys forward | It erases the past, but the thief hashes too. |
| an exchange inside the session, as TLS 1.2 or SSH have | The thief can run that exchange as well as anyone. And a restored backup, whose keys are older, could never be reached. |
| a secret that the source reveals, of which the intake keeps the hash | A thief who runs a node sees it, and a restored backup would accept one that is used up. |
| **the handshake again, on a knock that the source signs** | chosen (2657e5b) |

Only the last was built. The knock was there already: a hello that asks whether the session still exists. It is sealed to the certified handshake key, it has blocks of
its own, and it goes in a slot that would be cover. Now each also carries a one-time key and a signature. The intake answers if the source asks, or if their keys differ. So one
mechanism serves the hourly change, a revocation and a restore. To revoke, each end just replaces its keys with random ones.

The signature is Ed25519, so it covers a *bond* from the first handshake too. Without that, a quantum computer that had read the hello could have taken over a
session at any later time, which it could not do before.

## What it costs

In the simulation, with `newsday`'s network: 60 sessions of 50 minutes, and a reply every 20 s. The keys changed fifteen times as often as they really do.

| | never | every 4 minutes |
| --- | --- | --- |
| reply wait, median and p99, of about 8,600 | 0.78 s, 2.15 s | 0.79 s, 2.18 s |
| the source's slots | 132,183 | 132,390 |
| commits at the intake | 21,508 | 22,787 |
| blocks made | 163,130 | 168,359 |

That is about two more commits and nine blocks for each of 599 changes. Half were done in 6 s, and the slowest took 4.5 minutes.

| a message takes | median | slowest |
| --- | --- | --- |
| from the source, right after a revocation (300 runs) | 3.2 s | 11.8 s |
| to a quiet source, right after a revocation (300 runs) | 20.6 s | 35.4 s |
| to a quiet source, after restoring a backup with the same keys (100 runs) | 11.8 s | 31.0 s |
| the same, if the keys have since changed | 20.7 s | 62.0 s |

Quiet sources wait up to 30 s on purpose: 40,000 of them hear of a revocation in the same second.

With real processes, `extra/takeovers` at a twentieth (2,000 sessions; nodes frozen, killed, cut off and all restarted) kept every promise in a build whose keys were due after 30 s.
That was 6,012 changes in the run that counted them. The p99 of reply wait was 4.4 and 4.9 s, and 6.8 s in one run with hourly keys. The machine was badly overloaded, so that shows only
that no harm was seen. And 300 sessions echoed through two revocations at 10% loss a hop, with a node stopped 1.5 s after each. All 7,916 echoes were right, and the slowest took 9.6 s.

## What the simulation found

It requires that no honest packet is ever taken for a forgery, through loss, copies, paused relays and crashes in mid-commit.

- Seed 1,012: we had thought that the source needs only one earlier key. But if the intake hears nothing between two changes, it is still using the key before that,
  and a reply that a paused relay held was lost. The source now keeps each until 95 s after the intake is known to have left it.
- Seed 121: the source took keys that the intake had never saved. That was the simulation's own shortcut, which sent answers to hellos without waiting for the save.
  It was harmless while no such answer rested on anything.
- A test that restores a backup of 100 minutes before failed at once, and rightly: the intake cannot read what is under newer keys. Those packets alone are now excused.

The intake saves its earlier key for those 95 s, which costs a commit. In memory alone, a takeover would have thrown a live key away.
