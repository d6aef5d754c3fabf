# A restriction is checked by the conversation's owner, and filed in the index

## The problem

An outside test found that any editor could read and delete any conversation, that searches left no trace, and that one open tab marked
a tip as read for everyone. A restriction has to hold on every node of every cell, and in every count, without slowing a reply.

## Where to check

| | cost of a reply | holds from | a new route |
| --- | --- | --- | --- |
| the desk asks its index | none | when that node's watch has caught up; and it has no index of other cells | must remember to ask |
| the desk looks first, and then acts | one more call to the owner | the look, so a write can slip in between | must remember to ask |
| **the owner checks, in the step that serves the request** | the editor's name in the request | the commit | is checked unless it makes a context of its own |

Only the last was built. The desk puts the editor's name in the request's context, once, and `ask` carries it. Deleting one document and exporting were
added afterwards, and needed no check of their own.

The refusal could not simply be `ErrNotFound`. To `ask`, that means "try another cell", and since the cell goes on claiming the conversation it asks for ever. Deleting
a document that was not there had that very fault, from another cell only: a 503 after 20 seconds. A test found it. Both now have refusals of their own that wrap `ErrNotFound`.

## Lists and counts

Filtering rows as they are shown would leave the counts and the labels to be corrected one by one. Instead a restricted row is filed under each of its editors,
and not in the open lists. An editor's page merges two trees, and a count adds two lengths.

A list of unread conversations for each editor would cost every source's message a tree's insertion for every editor. So there is one list of all that have anything from a source, and a number for
each editor of those that she has read to the end. The count is a subtraction, and the page skips what she has read. That is at its worst when she has read nearly everything.

`BenchmarkInboxOfAMillion`: 25 cells in one process, a tenth of the rows restricted, one in 10,000 unread, 200 pages each, at a load of 53 on 32 cores.

| | mean | slowest |
| --- | --- | --- |
| first page | 11 ms | 50 ms |
| a later page | 11 ms | 74 ms |
| unread | 21 ms | 64 ms |
| a search that finds nothing, with its audit line | 30 ms | 37 ms |

A search reads the log as it is now, for a row that may be a moment old. It could thus have told whether a word was written after a restriction. It now stops at the length that the row knows.

## The audit log

Administrators are not let in, or a restriction would mean little in a newsroom where the editor in chief is one. But they read the audit log, which names conversations, labels and now searches.
Leaving those lines out would let anyone work unobserved. So the line stays, and loses the conversation and its detail. What is left does tell that somebody works on something.

I first stored in each line whether its conversation was restricted at the time, so that it stayed hidden after a deletion (2e7d1a2). That took a look at every conversation before every action, and missed
replies, whose lines are made before the owner is asked. The rule is now the other way round: a line names a conversation only if its cell says that the reader may see it. A silent cell, an index that is still
filling and a deletion all hide more, and never less.

A search's line has its words, since who looked for which name is what an audit is for. It also lists what was found, so that the words are hidden with a restricted conversation, and go with a deleted one.
The price: an editor can hide her searches' words by keeping them in a restricted note. The line still names the other conversations that she found.

## Who is answering

That is kept in the memory of the conversation's owner, which every open page already asks each second. In the head it would cost a commit every three seconds for each editor who types, and
leave the time on disk. After a takeover the pages say it again.
