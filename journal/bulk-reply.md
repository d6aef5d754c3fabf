# One reply to many, and a send that outlasts its page

The line carries thousands of replies a second, but the same reply to ten sources took an editor 40 actions and ten pastes.

## Where the list lives

Only the editors' program can seal, so a desk cannot fan a reply out. The browser could loop, but a closed tab would end it. So the program keeps the text and
its recipients in its file of keys. The index was the other place, but it may be deleted at any time, and this cannot be fetched again.

A copy's id is a keyed hash of the bulk reply and the conversation. A desk already files an id once, for as long as the conversation lasts, so nothing new is stored there.
That alone gives one copy. It does not give a true report: after a crash and *Stop sending*, the program could not tell a copy that never left from one whose answer was lost.
So a try is counted on the disk before it is made, for a twentieth of the copies at a time.

`TestABulkReplyReachesEachSourceOnce` was written before the code. It kills the program before or after any call, by putting back the file of keys as it then was, and counts at the sources.
It failed on each of three planted bugs: an id that differs between tries, one id for all the copies, and tries that are not counted. `keyboard.test.js` does the same once with SIGKILL, and counts at the desk.

## How many at once

`BenchmarkBulkReply`, 2,000 conversations, with the program, the desk and the network in one process on three cores of a busy EPYC. One run of three to five bulk replies each.

| at once | 2,000 confirmed in | a single reply's p50, before and meanwhile | its p99 |
| --- | --- | --- | --- |
| 4 | 30.1 s | 50 and 50 ms | 58 and 61 ms |
| **17** | 7.6 s | 50 and 49 ms | 55 and 79 ms |
| 34 | 4.1 s | 50 and 49 ms | 54 and 102 ms |

The first guess was four, on the belief that sealing would be the limit. Each call waits some 50 ms whatever else goes on, so the time follows the number in flight.
Seventeen leaves room for a desk that is 70 ms further off. The sources were away, so this does not measure the way through the network.

## Leaving a page during a send

The tab's next page takes the request over from `sessionStorage`, and repeats it under its id. That leaves closing the tab, about which the browser should ask, and Back, about which it should not.
`beforeunload` does not say which it is. The first design asked only once a send had taken two seconds, and so lost a reply whose tab was closed at once if the desk then failed it.
Now a send adds an entry to the tab's history. Back passes through that, and so is known.

## The source's first minute

[The codename has since moved](first-minute.md). 393 words stood before *Send*, and `first.test.js` then counted 108, with the codename and the question of who reads. It leaves out the bar, and the newsroom's own greeting and teams.
No fact was dropped: each is under a summary on the same screen or the first. The page links to no copy of the program, since a site that could change the page could change that too.

A reload keeps only the fact that a codename was shown, in `history.state`, and the next screen says to throw it away. Keeping the words, or the chosen files, there would write them to the browser's profile.
