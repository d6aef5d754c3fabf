# Attacking the fence: two writers, stale copies, bad logs and the root key

A second reading of [the log](archive-log.md), by one who did not write it. Real programs ran in network namespaces, with two fake buckets that recorded every request, three to six sources and two to five editors.
Each case ran once. The finds are [bugs 2105 to 2110](bugs/bug-2105-what-the-barrier-missed.md).

## Two writers

A restore on other machines, while sources wrote, an editor replied through every old desk, and another restricted. Each confirmed write was then looked for in the new cluster.

| the old desks | confirmed by the barrier, and lost | chat that was confirmed, and lost |
| --- | --- | --- |
| three, running, `--force` | none | 15, in 1.5 s (1231) |
| three, paused, and woken later | none | 9, in the last second |
| three, cut from both archives; or from one, with the other left out | none | 90 and 101, until the new roster (2108) |
| one, running, paused, or cut from one archive | none | none |
| one, cut from both | none | 48 (2108) |

A log that grew was refused without `--force`. Every old desk exited once it reached an archive. A rehearsal on the live archives made no put or delete, and left no file.
Of two restores at once both said "restored", and only the later served. Of a lone disk and its copy, started late or at the same instant, only one confirmed (2107).

## What was taken away

The archives were frozen at the instant of each confirmation, with puts slowed by 0.4 s. Then every disk was lost, and the log restored.
A receipt, a voiding, both deletions, a restriction, a removal, a demotion, a sign-out and a cancelled invitation held. A withholding did not (2105), and does now. With the archives cut off, only that and a key's removal (2110) were answered as done.
*A wrong guess:* the receipt first seemed undone. The document is unfinished for about a second after the desks serve, until its last bytes are moved again, even if its source has gone.

None of those came back after a backup with empty archives, `--go-back`, or both archives put back and `--stale`, nor after a second restore from the log that followed.
Disks that were all put back never served, even with both archives put back too. A backup that was later than the log was ignored (2106).

## Bad logs

These were refused, with the archives and the spool's folder unchanged: a segment torn, empty, oversized or missing; a snapshot with a bad bit, or missing; another segment's or cell's body; two cells' folders swapped;
a forged name or claim; a fork, across the archives or within each; the nodes' key file for a root. Naming a backup or `--stale` did not get round a refusal. With one archive torn, emptied or put back, the restore took the other.

## What the provider learns

No message, name or conversation's ID was in any object. A put came each second, of 32,849 bytes, whether idle or chatting.
A document of 200 kB made that second's 262,225 bytes, and its own part shows its size to the byte, and when it came and went. Names show each change of leader, and each restore.
Every log object from before a deletion was gone from both archives after 1,158 s.

## One key that signs and decrypts

By reading. The log's key is the X25519 form of the root's Ed25519 key. It is used only through HPKE, which hashes each shared point with both public keys, and a part is opened only after its writer's HMAC has passed.
Sessions use other keys, so no stranger can have the root's scalar multiply a point. That is how age uses an SSH key, and I found nothing wrong with the mathematics. Claims have a label and a cell of their own.

The cost is in custody. The key can never change, so a log that anyone has kept opens to whoever gets the root later, deleted conversations and documents' keys included. And every restore and rehearsal brings the root to a server (2109).
A seized desk that has only `service.key` and the buckets' keys cannot open the log. It can write one, until a revocation.
Where nodes hold the root, as in [the simple way](../docs/keys.md#the-simple-way), it opens the log, and so what was deleted in the last 20 to 40 minutes. It can also sign a claim, which stops the cell for good. Such a thief has the address already.
