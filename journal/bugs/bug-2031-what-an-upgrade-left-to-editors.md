# 2031 to 2034: what an upgrade left to the editors' program

An outside test on the real programs found these. Each began with the programs of 5bf3af76, and then ran `wick-convert`. The same steps on fresh data hold for 2031.

## 2031: the safe withholds an earlier tip from its only reader

The safe now says why it withholds such an entry. [It can do no more](../old-data.md), and that is what is left of [1024](bug-1024-the-safe-withheld-an-editors-own.md).

1. Under 5bf3af76, omar restricts a conversation to himself, and loses his laptop. His key is removed.
2. The source writes for the first time since the restriction. It seals to the safe alone.
3. omar is enrolled again, the newsroom is upgraded, and he asks the safe.

The safe says that the tip was "sealed to others", and it stays `no_key`. `--hand-over` gives it, along with whatever else the request has. So does a later request, once the source has written again.

**Cause.** Such an entry has no digest of its audience. The safe then trusts its serial only if the source has also sealed to that editor under it, or has named a reply that was.

## 2032: an earlier folder does not share what comes late

It is mended.

1. Under 5bf3af76, a conversation is restricted to mara. Its source writes while it is cut off, and closes.
2. mara adds omar, or lifts the restriction. The newsroom is upgraded.
3. The source comes back, and its message arrives, sealed to mara.

It stays `no_key` for omar. *Share the past* answers 202, and names the conversation. Once mara's index is deleted and fetched again, her program shares it by itself.

**Cause.** A folder of version 1 kept no entry's serial, and the program reads each as zero. So the ledger finds no later audience whose signer had the entry.

**The mend.** An audience with the serial zero shows such a folder, so no new state is needed. The program opens that history again, and fills in every serial or none. Filling in the audiences' serials alone would make every one of them later than every old entry, which widens whom that was meant for.

**Test.** `TestAnEarlierFolderSharesWhatComesLate` has lost its mark.

## 2033: a converted desk served the earlier program

It is ended. Until the key list was renewed, a laptop that had yet to be upgraded went on working.

- *All that match* said that conversations "go for good", and then "deleted". They were only set aside, and stayed in that program's inbox.
- Its index dropped their flag. So even after its upgrade they were in the inbox, and a search of *Set aside* missed them.
- It called a new tip in a restricted conversation damaged or forged, and marked it as read.

**The mend.** The calls to a desk have edition 2, so the earlier program is told to upgrade. `TestAProgramOfTheFirstEditionIsToldToUpgrade` failed before that.

## 2034: two devices differed in order

It is open, and was seen once, in a sealed conversation after the upgrade. A device queued a document of 1.5 MB and then a message, and was killed. Another device returned meanwhile.
At the first one's return both went, and the newsroom filed the message first. The other two devices then showed that order, and the sender still showed the document first.

**Cause,** by reading. A device takes the newsroom's order only at a return, as [was decided](../told.md#decisions), so what it sends afterwards keeps its own. Three short scripts on fresh data did not reproduce it.
