# 3029: a second device confirmed "no history" while the archives were down

**Found by** the outside record of clients' requests.

**How it showed.** The first device rightly waited. A second said at once that the codename brings back no history.

**The cause.** A device took a welcome that said "withheld" as proof that the choice would last. The newsroom says that as soon as the choice is saved.

**The fix.** Only the newsroom's `choice` frame makes a choice lasting. The newsroom sends one with the welcome, unless the archives have yet to take the choice.

**The test.** `TestNoDeviceHasAReceiptOrAConfirmedChoiceUntilTheArchiveIsBack`.

**The cost.** A few bytes in each such welcome.
