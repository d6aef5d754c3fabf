# Bundles

At 085e5acd, 300 small files took 300 reviews, and their export 301 decryptions. A folder was refused, and so was anything over 500 MB.

## One document, or many

| | for | against |
| --- | --- | --- |
| a document for each file, and a sealed list | Editors get the first files early. A session that ends costs at most four. | Each counts as 1 MiB and needs a receipt. Servers see every size, which can identify a known set of files. Cancelling, restores and the screens must all learn of groups. |
| one archive, cut into documents of 500 MB | A session that ends costs only the volumes under way. | The same work on groups, and an editor must gather the volumes. |
| **one archive as one document, with the limit raised** | One bar, receipt, cancellation and signature, with no new state at either end. Resuming is the code that the fault checks already cover. | Nothing can be read until all is there. A session that ends costs all of it. |

We built only the third. Its cost is in the known issues. The mend is for a sending that refers to a cut-off one to go on from what was saved, which would serve plain documents too.

Sizes were already 64 bits on the wire. A spooled part's key has eight hexadecimal digits, and nine above 4 GiB, so one key can begin another. Only a document's last window is removed by single keys, and no two such keys lie within one.
No document over 2 GB has been sent. A bucket deletes one object at a time, so 16 GiB will outlast several of the archive's one-minute requests; each goes on from the last.

## Tar, not zip

Zip opens by a double click on more machines. But its list is at its end, so a bundle inside an export could be opened only through a temporary copy. Tar streams through all four layers, and its size is known beforehand, which the review needs.
Its price is about 1 kB for each file, and 1 kB more if the path is not ASCII: 300 files of 60 bytes came to 342 kB. It has no checksums of contents, so `SHA256SUMS` comes last, and `tar` and `sha256sum` are enough without our command.

## The opener expands nothing

Our bundles and exports are not compressed. So the rule against bombs needs no ratio: a zip whose entries add up to more than itself is refused, and so is a tar entry with holes. What is left is names, since 15 MB of deep paths could make 300,000 folders.
Each counts as 16 KiB, which is ext4's ratio of inodes, against half of the free room.

Names are changed and not refused, by the same code at both ends. `a:b.txt`, or `A.txt` beside `a.txt`, are everyday files on Linux, and a refusal after six hours of upload would help nobody. A rule that names must already be tidy would also have depended on Unicode's version.
A leading dot is changed too, or a source could bring a `.git/config` that a shell's prompt would run.

In an export, one bad document must not keep the others back, or a source could make its conversation impossible to open.

## What a source does not see

A folder has files that its owner has never been shown. `.DS_Store` lists its neighbours, `Thumbs.db` has deleted pictures, and Word's `~$` files have the user's name. They are left out, and listed.

Keeping names is a flag in the terminal, and not a second question. A script that answers `yes` once too often would otherwise give them away. A script's `/send a b` still asks twice, as the manual of 085e5acd says.

Three things were held for each file, and would have grown with a bundle: a descriptor in the terminal, a staged copy's descriptor in the program's page, and a window of 256 KiB in the web's. Files are now opened when read, and the other two are shared.

## The runs

`make leak`, once: 300 files and one of 2,000,000,000 bytes, sealed, at the faster speed, with no loss and holds of 20 ms, to one desk with a folder. It shared three cores with other tests throughout.
The source's program and the desk were each killed twice. The download and the export both matched byte for byte, and the conversation had one document.

| | |
| --- | --- |
| the review; the first bytes; the receipt | after 82 s, 105 s and 21 min 28 s |
| the source's memory at 0.33, 0.67, 1.00 and 1.33 GB | 139, 233, 197 and 195 MiB. Its peak was 286, and the stretching of a codename alone gives 273. |
| the desk's | 171, 197, 200 and 204 MiB |
| downloading the bundle, and opening it | 45 s and 39 s |
| the same for the export | 43 s and 213 s |

The last was slow partly because zip reads a few kilobytes at a time, and age takes a whole chunk's memory for each read. With a buffer between them, an export of 150 MB took 0.8 s of CPU, where it had taken 1.6.

## What a longer upload shows

[pinging](pinging.md#slower-uploads-and-smaller-pieces) has uploads of 5 MB, which take a minute, on a link of 20 Mbit/s. By the quickest echoes the service named 3.3 of 24 among 200 addresses, with a rank of 0.91, and by the mean delay 0.3, with 0.76.
Those ranks put the source 1.9 and 1.0 standard deviations above the others, and the best of 199 others is at about 2.7. If the noise stays independent, that distance grows with the root of the time.

| minutes, at the default pacing | 1, measured | 2 | 10 | 60 |
| --- | --- | --- | --- | --- |
| by the quickest echoes | 1.9 | 2.7 | 6.0 | 15 |
| by the mean delay | 1.0 | 1.4 | 3.2 | 7.7 |

So the review warns from two minutes on, at any pacing, and says to assume that hours are enough. No upload of hours has been pinged, and a real path's noise drifts, which would help the source.

`wick-lab attack upload --minutes N` now sends N times as much. Its first run never ended: the hostile service read nothing, so every upload stopped at its window.
The second had uploads of four minutes at 20 Mbit/s, on three cores that also ran browsers. By the mean delay it named 1 of 24, with a rank of 0.95: 2.3 deviations, where the table's rule gives 2.0.
By the quickest echoes it named 2, with 0.87, which is no better than in one minute. So the table's first row is not borne out. The run's control failed, since its fast sources got no more than 86 KiB/s, and it should be repeated on a quiet machine.

## A second look

Bundles were then used through the real programs, on the demo's network with 10% loss a hop, and the code was read again. These were found and mended.

| fault | mend |
| --- | --- |
| Packing left every file open, since the check for changes opened it again after it was closed. With a limit of 1,024 descriptors, 2,000 files were refused, and one was blamed for having changed. | It is closed after the check. |
| `memo.txt~`, `#memo.txt#` and Word's `~WRL0001.tmp` were sent. They hold a text as it was before its owner took the names out, and file managers hide some of them. | They are left out. In the terminal, so is whatever Windows or macOS marks as hidden; that part is only compiled, and has not been run. |
| A `--dir` inside the chosen folder was sent. It is encrypted, but its salt ties the device to the bundle, with no codename needed. | Its files are known by their names, and `settings` by its mark. That serves the pages too, and copies of the folder. |
| `2023/bills` and `2024/bills` became one folder, and a warning could not say which `bills/a.pdf` it meant. A file that was chosen twice went twice. | The second is `bills (2)`, since the names above were not chosen. A file goes once. |
| A pattern passed over links and hidden files without a word. | The review lists them. |
| Two bundles of as many files have one name, and `/cancel` always stopped the later. | A person is asked about each. Numbering them would stop a second sending from replacing a lost one. |
| A file that became a pipe after the review held the program, and one signal did not end it. A link that appeared between the listing and the search was followed. | Each is looked at again. |
| `../leak`, from a folder that was reached by a link, listed another folder than the system means by it. | Links are resolved first. |
| A signal took 13 s to stop the search of a 4 GiB file, and 12 s to stop the look for the codename in 1,500 files of 66 kB. | Both stop in 0.1 s. Each figure is one run on a busy machine. |
| The opener took a source's sealed zip for an export if it began with `conversation.txt`, and unpacked it or called it damaged. | An export's second entry must match too. A source can still imitate one on purpose: nothing signs an export. |

Nothing was wrong with empty files; with long, deep, clashing, Windows or non-UTF-8 names; with a codename noted in UTF-16; with a kill on the way, after which the originals were moved; or with a script that answers once for each file.
The opener refused all of 150 truncations and 150 flipped bits of a real export. Nine files made with clashing paths and terminal escapes put nothing outside the folder, and no escape on the screen.
The pages, and a newsroom that does not seal, were read but not tried in this way.
