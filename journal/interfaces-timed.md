# Every interface, timed

Each figure is one run on two threads of a machine whose load was some 90 on 32, with a shared disk. The network, the desks and the programs share those two threads. So read them as orders of size.
Texts are those of the lab's made-up day, of uneven lengths. The network has holds of 5 ms and no loss, unless a row says otherwise.

## One sealed conversation

`go test ./lanternpost/editor -run '^$' -bench OneConversation -benchtime 1x -messages N`, through the program's API to a real desk. The large size was run twice, and the slower is given. Seconds:

| | 14 messages | 10,000 |
| --- | --- | --- |
| editor: inbox | 0.005 | 0.005 |
| open, at the start or the end | 0.06 | 0.06 |
| search for a word or a phrase | 0.05 | 0.07 |
| reply | 0.05 | 0.05 |
| export | 0.2 | 1.8 |
| a file of 40 kB; of 73 MB | 0.16; 2.4 | 0.2; 3.2 |
| export, with both files | 1.5 | 3.2 |
| restart the program, without its passphrase's stretch; then open | 0.11; 0.02 | 0.13; 0.18 |
| enrol a colleague, who is given the past | 2.8 | 4.2 |
| source: begin, with the codename's stretches | 3.5 | 5.5 |
| unlock | 2.0 | 3.3 |
| return, until the newest is shown | 3.9 | 4.5 |
| the rest of that return | 0 | **129** |
| a whole view, which the terminal takes each second | 0.001 | **0.38** |
| the page's thread, at each change and each second | 0.004 | **0.72, and 5.2 MB;** now 0.015, and 88 kB |
| send; until it is shown as saved | 0.003; 0.2 | 0.007; 1.6 |

## Many conversations

| | small | large |
| --- | --- | --- |
| the program's inbox (`BenchmarkInbox`) | as above | 13,000 conversations: 0.013 |
| a search there, to its first match or its end | as above | 0.04 to 0.05 |
| a reply to many (`BenchmarkBulkReply`), beside a loaded cell on the same threads | not measured | 130 sources: 4.0 |
| copying an archive to a backup (`BenchmarkBackUp`); again | | 7,000 segments: **182**; 1.5 |

A cell of three real desks, by `TestPause`, with 3,000 open sessions beside the ended conversations:

| | 1,300 ended | 130,000 |
| --- | --- | --- |
| convert one desk's spool | 1.3 to 1.5 | 10 to 20 |
| convert three in turn, until all are ready | 11 | 56 |
| restart one desk, until it serves: after a stop; after a kill | 1.7; 1.9 | **4.8; 4.4** |
| back the spool up; restore that | 1.5; 0.3 | 9.5; 2.7 |

The large size was run three times, and the slower figures are given. In one run the last desk never caught up: see [2762](bugs/bug-2762-what-a-large-conversion-showed.md).
A full day is 900,000 conversations, and was not run. So K99 stands as it was.

## The worst gaps

1. **A return showed nothing for 103 s.** It now shows [the newest first](newest-first.md). The rest is bound by a source's reply blocks, and is 2761.
2. **The source's page drew the whole conversation** at each change, and read it each second. It now draws the last 200 to 300 entries, with every file and all that needs attention, and links to the rest.
   Which entries need none is found once for each. Older ones leave a hundred at a time, so that the page seldom shifts. With constant pacing the page is as it was.
3. **The terminal** still reads the whole conversation each second. It must print each entry once, whenever that gets its verdict, so it cannot simply leave out the old.
4. **A first backup** took 26 ms for each segment, on a disk that others were syncing. At that rate a full day would take six hours. It was not profiled.
