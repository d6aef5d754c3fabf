# 131: a part that was put under two keys

**How it showed.** In a test of [330's mend](bug-309-keys-after-a-revocation.md), a verified document did not open, once a copy of one part from before the revocation had landed late.

**Cause.** A part keeps its number when the document's key changes, so a late put, or a backup that already had that number, leaves it under the older key.

**Mend.** A part is tried under the document's older keys too. TestTheRestOfADocumentIsNotUnderAStolenKey failed without that.

**Cost.** One failed decryption for each revocation during the upload, for each later part.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
