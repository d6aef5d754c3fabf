# 3100: copies of `wick-connect` that first started together showed their address to more gateways

**Found by** the outside test of the clients.

**How it showed.** Three copies with one new folder reached up to six gateways of ten.

**The cause.** The lock on the file of gateways was within one process, so each process wrote a secret of its own.

**The fix.** The file is made under the folder's lock, and read back. A link that fails if the file exists would do too, but not on a FAT disk.

**The test.** `TestProcessesThatStartTogetherHaveOneSecret`.

**The cost.** An empty file, `lock`, beside it.
