# 182: deleting a row took another conversation under its codename

**How it showed.** A conversation was backed up and deleted, and its source began again in the other cell. While that cell was down the first was restored, and an administrator deleted the old conversation again from the inbox, as the manual says.
The request waited until the other cell was back, and then deleted the new one, with its unread tip. The old one stayed. So it went after a refusal and a second try, and with no restore at all, from a page that was older than both the deletion and the new beginning.

**Cause.** A row said only its ID and how much had arrived ([110](bug-110-deleting-a-fresh-tip.md)). Both conversations had that ID, and one message.
The fix for [234](bug-234-a-restore-displaces-a-live-conversation.md) keeps such a row on show for as long as the other cell is down, and holds the deletion until the ID has changed hands.

**Fix.** A row also says when its conversation began, and the owner deletes no other.

**Test.** `TestARowDeletesNoOtherConversationUnderItsCodename` failed without that. All three stories then held on the real programs.

**Cost.** A deletion's grounds have one more field, which an earlier program ignores. A row that was drawn before its conversation lost its time of day is kept, and must be ticked again.
[183](bug-183-a-restored-row-stands-for-another.md) is what is left.

**Found by** a tester of the fix for 234, on the real programs.
