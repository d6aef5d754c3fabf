# The newsroom goes over to the log

**The problem.** Memos, decisions, gaps, tenancies and a salvage's mending each rebuilt a little of what a backup lacked. [The log](archive-log.md) has all of it, so they had only to go, without losing a promise or an earlier backup.

## Where each wait went

| what | waits | why there |
| --- | --- | --- |
| an editor's deletion or restriction | once for each request, in each cell that it touched | One wait for each conversation would make a bulk deletion take a second for every few. |
| a source's choice | as a chore, which then tells the source | It outlives the node that took it, as the memo's chore did. |
| a document's receipt | **before** the last bytes leave the stream | see below |
| a removal from the archive | for a wait that began after its chore was seen | A purge leaves thousands of chores, and they share one wait. |
| folding, and a part under a new key | between drawing the key and putting the part | A cluster that replaces this one then has the same key, so neither spoils the other's part. |

**The receipt.** The first design gave the verdict, waited, and then wrote the receipt. That needs a state for a stream which has a verdict and no receipt, and a return, a second offer and a cancellation would each have to know of it.
Waiting first needs no state. Once the log has the last bytes, every state that a restore can give finishes the document by itself. A document that comes whole as its session ends gets no receipt, so the return waits five seconds for its chore.

## Stale or not

Taking the safe side cannot be undone, and the log's rules take it whenever the operator gives no time. So `restore` refuses instead, prints the log's end, and wants `--died` or `--stale`.
`--go-back`, `--force` and `--without` each give something up, and are never chosen for the operator.

The first try suspended the accounts that were older than the restore, by the newsroom's clock. A test whose desk's clock ran ahead kept its accounts. The desk now picks a time that is later than every account.

## Earlier backups

The converter reads the memos and does each act again. Its copy is not stale if the archive still has just those memos, and no log. Otherwise the earlier release, or this one, may have taken something away since.
A copy is converted long before it is needed, so `restore` makes that check, by a digest that the converter leaves in the folder.

A salvaged spool is mended there too. The newsroom used to compare each session's streams with its head. The converter has no streams, so it ends every session of a salvaged cell, and sources offer again what is missing.
With that the spare head in each open page, the copy of each restriction, and a write of the head whenever a stream moved, all left the servers.

## What was given up

- A stale restore no longer makes a deletion again, even if the archive has survived. Going back is now something that an operator asks for.
- `restore` needs the root, on the desk's machine. `intake.Recovery.Remote` could keep it off, and has no flag yet.
