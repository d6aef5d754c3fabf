# 230: a sound bucket was said to give back other bytes

**How it showed.** Seed 21145 of the check, once. Seven seconds after it lost its shards on a slow disk, a desk logged that the archive had failed, and its health said so. Nothing was lost.

**Cause,** by reading, and not proved of that run. A former owner and the new one may fold the same segment at once. Each seals it with its own nonce, and compared what it read back with its own bytes.

**Fix.** A segment that is read back counts if it opens to the same content.

**Test.** `TestTwoNodesThatFoldAtOnceDoNotBlameTheArchive`.

**Cost.** One more decryption for each segment.

**Attacked.** A document's parts had the same fault: [235](bug-235-a-sound-bucket-blamed-for-a-document.md).

**Found by** a tester of the core, with the check.
