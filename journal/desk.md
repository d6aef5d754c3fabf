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

What remains is two walks over the table, one for the page and one for the counts. Keeping the order
and the counts up to date on each change would remove them, but it moves work to every message on every
node, to save 20 ms in each open inbox every two seconds. I did not build it.

## Live pages

The script fetches the page again and patches what differs. There is one rendering of everything, it
works without the script, and a failover needs no reconnection. Events alone would not have done: "waiting for reply
blocks" and "away" are in no record, so they must be asked for. A conversation's request is held until
its head changes or a second passes.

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
