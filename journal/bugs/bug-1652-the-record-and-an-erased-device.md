# 1652: the record looked for messages on a device that a voiding had erased

**Found by** the record of the tip line under faults: 10113 `restore` and 31003 `sealed-restore` on 386afd3f, as P24. It is 1280, this time with its records.

**How it showed.** A source voided its codename after the backup, with every message shown as saved. That erased its device (P143). It tried the codename again, and meanwhile the disks and the archive were lost. The return opened with no history, as P44's exception allows (318). The judge missed 19 messages on that empty screen in one run, and 5 in the other.

**Cause.** The judge's. P24 says that a message reaches the newsroom or is shown as failed, and these had reached it.

**Fix.** The judge passes over a message only if that same device later had a voiding confirmed, and its last screen before then showed the message, and not as waiting. Judged again, both records keep P24.

**Test.** `TestAVoidingExcusesOnlyTheErasingOfWhatWasSettled`.

**Cost.** None. The product is unchanged.
