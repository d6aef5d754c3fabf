# K28: a repeated reply is called a clash

**Found by** a reading of the manual.

**How it showed.** The same `id` and text got a 409 through another folder.

**The cause.** A desk compares entries' IDs, which are keyed by the folder that sealed them.

**The fix.** At that refusal the program finds the entry that has the `id`, and compares its kind and its opened text.

**The test.** `TestAReplyCanBeRepeatedThroughAnotherFolder`.

**The cost.** Such a refusal reads the conversation's log. It stays a 409 where the first entry is lost, or closed to this editor.
