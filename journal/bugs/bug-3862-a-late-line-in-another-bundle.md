# 3862: a reply can show twice in the audit log, once its lines have lost their time

**Found by** the outside test of replies, as a lead. `TestAReplyWhoseLateLineIsInAnotherBundleStaysOneEvent` shows it.

**Cause.** A reply that was saved, but whose request was cut short, has its `done` line and a [late copy](bug-K139-a-reply-that-timed-out-had-no-line.md) that says `unknown`. Readers join the two because their keys are neighbours. Blurring moves each line to the end of its own bundle. If the line was folded before the copy was saved, or a bundle ends between them, they are then apart.

**Open.** No fix was built. The `done` line stays, so nothing is lost or denied. To move every line to the start of its day would join them, but a day's bundles would then all overlap, and each page would read them all. To drop a copy whose line is done means finding that line in another bundle, which may be blurred already.
