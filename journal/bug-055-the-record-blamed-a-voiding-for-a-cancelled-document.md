# 055: the record blamed a green screen for a document that a voiding had cancelled

**How it showed.** Seed 21014 of `cells-restore` broke P26 once. A source began to void its codename during an upload. The document was shown as cancelled, and the screen was green until the session ended, under a second later.

**The cause.** A voiding now cancels documents as it begins, as the source is told that it will. The judge knew only of a document that is cancelled by itself.

**The fix.** It also takes a document that is shown as cancelled once a voiding has begun, and no other state. The kept record then holds.

**The test** is `TestAGreenScreenMayHaveADocumentThatAVoidingHasCancelled`, which failed without that.

**Found by** a tester of the fix for 213, with the record, on the real programs.
