# 309 and 330: what came after a revocation went to the bucket under a stolen key

**How it showed.** A key from a head before the revocation opened a segment with a message from after it. So did the key of a document that was then arriving, for the rest of that document (330).

**Cause.** Each key was drawn once.

**Mend.** The first fold after a revocation draws a new key, which the head lists with the index of its first segment. The first key still names them all, so deleting and backups are as they were.
An upload gets a new key in its first step after a revocation, and its record keeps the old one for the earlier parts. Either key is saved before it is used.

**Tests.** TestWhatIsSaidAfterARevocationIsNotUnderAStolenKey and TestTheRestOfADocumentIsNotUnderAStolenKey. Each failed without its mend.

**Cost.** Heads, documents' records and a fold's call have new fields, within the spool's level 3. A head grows by about 35 bytes for each revocation after which it folds.
The thief still knows the names, and so which parts are that conversation's, and their sizes.

**Attacked.** A part that was put twice now had two forms. If the copy from before the revocation landed late, or was the one in a backup, a verified document no longer opened (131).
A part is now tried under the document's older keys too. TestTheRestOfADocumentIsNotUnderAStolenKey puts such a copy, and failed without that. A segment's number depends on its key, so segments cannot meet this.

**Found by** the outside review of 2100203, where it looked at security.
