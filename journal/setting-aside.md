# Setting a flood aside

## The problem

A stranger can send any bytes that a source can, at the same times. So whatever cleared a flood unseen also destroyed real tips, which their sources had been told were saved (K4).
Three mends each spared one more kind: a team's tips, what came after the window, and what came back from a backup (1626). Each left a narrower bug.

**The invariant:** whatever the floods, recoveries and clocks, an unread tip is destroyed only by an editor who was shown it, or after `keep_days` of real time. [Counting age](calendar.md) has the second half.

## Options

Only the last was built.

| | against |
| --- | --- |
| Take `--unread` away | *All that match* makes the same guess, and a flood then keeps its seats. |
| Mark the flood as spam, and end its sessions | No new state. But a return could not bring back a real tip without also undoing an editor's own mark. |
| Move the whole conversation, head and all, to the archive | It frees the last 300 bytes. Lists, searches, returns, expiry and backups would each need a second way to find a head. |
| Set aside only what is unread, and delete the rest | *All that match* can mark as read too, and a restore can undo a rescue. Each needs a rule and a state. |
| **Set aside whatever has anything from its source** | Chosen. |

The earlier objection was that nobody would read what is set aside. But a real source can return, and an editor can search.

## How

The step that would have begun a deletion sets one flag in the head, and fails the session. The flag makes the conversation due for folding at once. The step decides after it has filed all that was acknowledged,
so a conversation that was empty when it was listed cannot take a tip with it.

That removed the rule for restored conversations: `Filing.Unjudged`, the purge's `spared`, and the trick of dating changes to spam within the second before a restore.

## The tests

`TestATipIsDestroyedOnlyByAnEditorWhoWasShownIt` mixes tips, purges, the four acts on all that match, deletions, returns and restores, on a real cell. After each step every tip must open, and a search must find it.
All four of its seeds failed before the change, and it fails if a purge may delete spam. `-flood-seeds` runs more. The judge in `record` no longer lets a purge excuse the loss of a source's message or document.

## What it costs

- The spool keeps each head, and a record for each document. The archive keeps all the bytes. Only `keep_days`, or an administrator who deletes each conversation, frees those. So a stranger who goes on for long enough can still fill either. Small documents do that soonest: see [1932](bugs/bug-1932-documents-records-stay-after-a-purge.md).
- With no archive, setting aside frees only the seat.
- In a sealed newsroom every editor's program keeps the flood, since that is where it is searched.
- A flood can return, and so bring itself back. A return pays the same proof of work as a beginning.
