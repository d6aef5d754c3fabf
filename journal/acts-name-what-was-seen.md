# Acts name what was seen

**The problem.** A version ignored what anyone wrote, a row counted only the source's entries, and both were optional. So deletions took unseen tips (1033), marks as read hid them or counted notes (217, 777, 1081), and a late request lifted a restriction (176).

**The rule.** `filing.Seen` has the version of the filing, the counts of all entries and of the source's, and a number that changes with a restore, after which equal counts can stand for other entries. Pages and scripts get it as the `version`. In the owner's step:

| act | needs |
| --- | --- |
| deleting, spam, letting more editors in | all of it unchanged |
| other filing | the filing unchanged, so that a talkative source cannot keep an editor from restricting |
| reading | no restore since, and marks just the source's entries that were seen |

In a sealed newsroom the editors' program checks a widening, since it hands out the keys.

**What lost.**

- *More fields in `Version`.* It is the smallest change, but a node of the release before passes over fields that it does not know, and would delete unchecked. Guarded acts have new method names instead, and wait for an upgraded owner. Other changes keep their name, with `Seen` beside them: an earlier owner then errs towards unread, as it did. A fallback from one name to the other is not to be had, since a call to an unknown method is tried until its time is up. `Grounds.Arrived` stays, since desks that await their upgrade send it.
- *A version on every request.* That would break each script that labels, assigns or restricts, where nothing is destroyed or shown. So it is required to delete and to widen, and `AsItStands` stays for the rest. At the editors' program one may widen one's own restriction without: one's own requests pass through it in turn.
- *Letting spam be deleted whatever it has sent since,* as before. A source who was taken for spam may be sending the proof.

**The cost.** A conversation that writes without pause is hard to mark as spam from a row. Its own page follows it closely, and once it is spam a purge takes it whatever it writes.

***All that match*** lists again at the press, up to the time at which its page was drawn. A note does not move a conversation in that order, so it spares all that editors have written in, even under Spam.
