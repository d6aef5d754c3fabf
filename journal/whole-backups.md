# A backup that knows what it should hold

## The problem

A backup copied whatever the archive listed, and passed over what its folder already had. So it exited 0 when a part was missing from the archive, when its own earlier copy had rotted,
and when another cell kept its parts in another bucket. Each would have shown only at a restore.

## Options

| option | against it |
| --- | --- |
| ask the running desks what they refer to | That is the list of another instant than the spool's backup, and a restore has no desk to ask. |
| a list of parts, written beside the backup | It says what was copied, and not what is needed. |
| ask every cell for its bucket, and read the folder again | It finds two faults of the three. |
| **read the spool's backup, and look for every part that it names** | It reads the whole copy each time: 80 GB for each day of a full line. |

Only the last was built (9a6157c). One rule covers all three faults, and a restore uses it too, so it now notices a folder that was cut short, and replaces a damaged part in the bucket.
Whatever the archive lists is still copied, in case the list is ever wrong.

A conversation that begins and is deleted while a backup runs can fail it. That is true, since a restore would show its history as lost, and the next backup succeeds.
A part that is gone for good fails every backup until its conversation or document is deleted. All else is saved meanwhile.

## One bad bit in a vault

A vault is one value, sealed as a whole, so a bit cost a lone desk a dozen conversations. Sealing each session alone would have added a second layer of encryption, and naming them would have saved none.
A value proves itself by decrypting, so a salvage now tries each bit of one that does not, up to 16 KiB. That mends any record with one bad bit in its value, a head included.
It does nothing for a bit in a key, or for a lost sector.

## Not found

A desk was said to log "the archive fails" at its first start. A lone desk with a folder did not, nor did any in five seeds of the check. The old logs that have the line
are of the lab's bucket, which was refusing connections or writes at the time.
