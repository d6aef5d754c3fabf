# Bugs 2105 to 2110: what the barrier and the fence missed

All were found on the real programs but 2109, which is from reading. [attacking-the-fence](../attacking-the-fence.md) has the method. 2109 has since been mended, and 2108 narrowed: see [the lease](../one-cluster-confirms.md).

## 2105: a withheld history was confirmed on the session's acknowledgement (mended)

Type `/nohistory`, and lose every disk as "Your codename brings back no history" appears. After the restore, a new device with the codename was sent the whole history.
With both archives cut off, those words came in 0.8 s. The newsroom did send the choice back after the barrier, but only a voiding waited for that. The tests' helpers waited for the chore by themselves, and so hid it.

`WithholdHistory` and `Status.Withheld` now go by that frame, and a device sends its own unconfirmed choice again in each session. The helpers' waits are gone.
Two things followed. A source who ticks the box on entering waits ten seconds at most, or an archive that is down would keep it out. And notices now follow the welcome at once, since a page acknowledges that only when it has shown the history.
A device that only hears of another's choice still takes the welcome's word for it.
Test: TestAWithholdingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt.

## 2106: a backup that was later than the log was passed over (mended)

Put both archives back, lose the disks, and name last night's backup. `restore` printed the log's end, and with that as `--died` it took the older log as current.
A tip that the backup had was lost. A deletion, a restriction, a removal, a sign-out, a cancelled invitation, a voiding and a withholding were all undone, with the witness in hand. With `--stale` the tip would have been lost too.

`restore` now reads the backup's time. If that is later than the log's end it refuses, and with `--stale` it takes the backup. That costs one more rebuilding of the spool when a backup is named.
Test: TestABackupThatIsLaterThanTheLogShowsItStaleAndIsTaken.

## 2107: a desk that was refused while it opened hung in silence (mended)

Start a lone desk and a copy of its disk at the same instant. The loser passed the first check, met the other's beat, and stopped its node. `newsroom.Open` then tried for ever to read its era, so the program neither exited nor said why.
Test: TestADeskThatIsRefusedWhileItOpensSaysWhy.

## 2108: a cell that is cut off from the archives passes for stopped (mended)

Drop the archives' packets to the desks, and restore on other machines with the `--died` that is printed. No `--force` is asked for. The same happens if they are cut from one archive, and `--without` names the other.
In eight seconds a cell of three confirmed 67 replies and 23 messages that the new cluster lacks, and a lone desk 19 and 29. They stopped confirming when the new roster came, and exited within 4 s of reaching an archive. Nothing that waits for the barrier was confirmed.
The operator has said something untrue, but the old desks were on the network all along. `restore` could ask the authorities, or the old desks' cluster ports, and want `--force` if any is heard.
Neither is built, since neither was shown to be harmless to a restore whose desks are gone. By reasoning, what the authorities list outlasts a desk, so it would refuse a prompt restore; and a port may by then be a new, empty desk's, or a survivor's that has no majority and confirms nothing.
A sound mend asks the members that the rebuilt spool names, while the log is being watched for growth, and never waits for them. It refuses only on an authenticated answer from a leader of the era that is being replaced. That still misses desks that the restoring machine cannot reach.
So `restore` now [asks the authorities too](../what-a-restore-cannot-know.md#2108-the-restore-asks-the-authorities). Test: TestALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced.

## 2109: the root goes to a server (open)

The key that opens the log is the root's own scalar, and the claim is the root's signature. So `restore --root /dev/stdin` puts the one key that cannot be revoked on a desk, and the manual invites that for every rehearsal on a live one.
A restore used to need no root. A mend would make the claim, and unwrap the parts' keys, where the root is. Or the log could go to a key of its own, derived anew at each revocation, which would also end what a stolen one opens.

## 2110: a key's removal does not say that it is unconfirmed (mended)

Cut off the archives, and `POST /api/keys/remove`. It gives 204, where every other act of an editor's gives 202. `PublishList` dropped the barrier's error.

The desk now answers it. A list is published in the background, so the request hands the desks their own list again once the view has it, and any failure of that is a 202.
A repeat adds no line to the audit log. Test: TestAKeysRemovalIsNotConfirmedWhileTheArchiveIsDown.
