# The desk has no database

## The problem

Any node must serve any editor, with an inbox of 40,000 conversations that is quick, live and
searchable, and nothing of a tip may lie unencrypted on a disk.

## The inbox and search

Each node watches the conversations' heads and keeps them in memory. A second store beside the spool
would need its own encryption, replication and deletion.

An inverted index grows with whatever strangers write. So each conversation has a Bloom filter of 512
bytes instead, and those that it lets through are read to be sure. The price is whole words only, and that a
conversation of thousands of different words is read for every search; a page of results therefore
stops after three seconds and offers to go on.

`BenchmarkInbox`, 40,000 conversations, two runs each on a machine with a load of about 30 on 32 cores:

| | first page | a search that finds nothing |
| --- | --- | --- |
| sort every row (5868227) | 71 and 83 ms | 36 and 37 ms |
| a heap, and no allocation for nicknames (463282f) | 20 and 23 ms | 28 and 31 ms |
| a B-tree for each view, editor and label (dbeb89f) | 2.0 and 1.7 ms | 9 and 8 ms |

At first I stopped at the heap, since keeping the order on each change moves work to every message on
every node. But every open inbox asks again every two seconds, and walked all the conversations twice,
under the lock that the watch needs. A message now costs a removal and an insertion in three or four
trees, and a count is a tree's length. Only a search still looks at every conversation, and is not repeated by itself.

## With 40,000 conversations

The benchmark has no store under it. So 40,000 real sessions each sent three messages of some 30 words to
one real desk node, and went away; a quarter of them also said "cheap watches". Medians of 21 requests
over HTTP, on the same spool, with a load of 60 to 80 on 32 cores:

| | before (85cfd9d) | after (0159828) |
| --- | --- | --- |
| the inbox's first page | 22 ms | 3.9 ms |
| a page further down | 27 ms | 3.8 ms |
| an empty view | 19 ms | 1.5 ms |
| one conversation | 23 ms | 21 ms |
| a search that finds nothing | 31 ms | 25 ms |
| a search that fills its page | 1,064 ms | 8.8 ms |
| "all that match" on that search, once | 145 conversations in 3.1 s | 2,000 in 1.5 s |

The surprise was the last two rows. To confirm a match, the search asked the conversation's owner, and any
question to an owner waits for its next commit, up to 20 ms away. It now reads the records, as any node can.
Labelling 2,000 took 1.3 s and deleting them 7.1 s. After a restart the node served in 4.7 s, and its inbox
was complete about 4 s later. It then had 0.9 GB resident, the mapped spool included.
Not tried: the same with all the sources connected and talking, or on three nodes.

Reading that code again showed that "all that match" could take real tips with a flood. A search with no
letters in it, such as `$$$`, matched everything, and "silver" matched one nickname in 32. The first now finds
nothing, and a nickname needs both its words.

## Live pages

The script fetches the page again and patches what differs. There is one rendering of everything, it
works without the script, and a failover needs no reconnection. Events alone would not have done: "waiting for reply
blocks" and "away" are in no record, so they must be asked for. A conversation's request is held until
its head changes or a second passes.

That request also marks the conversation as read, and so it undid "Mark unread": the change woke it before
the browser had left the page, three times in four in Chromium. It now says which entry it shows last, and
reads only what is new.

## The first account

The store is reachable only through a running node, and a first-run page that anyone may claim is a
race. An invitation is instead signed with a key derived from the service's secret, and is void once the
account has changed after it was issued. The same command makes the first administrator and rescues the last.

## Following the deployment guide

`docs/deploy.md` was followed on one machine, as fourteen hosts in network and mount namespaces, with its
shell blocks taken from the page and run unchanged, and an imitation of S3. Then: an account over TLS,
a tip and a document, `kill -9` of one desk node, the same reply retried on another (answered in 2.1 s,
delivered once), a download from the third, and a deletion that emptied the bucket.

Writing the guide showed that the roster wanted the service's key in hexadecimal, which no command
printed. `wick keygen --service` now does.

systemd itself did not run: a stand-in started each unit's `ExecStart` as its `User`. The units pass
`systemd-analyze verify` but for the programs not being installed, and their sandboxing is untested.
The alert rules pass `promtool check rules`, and every metric in them was seen on those nodes; none was made to fire.
