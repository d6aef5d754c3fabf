# 308: "After a theft" could end well with nothing revoked

**How it showed.** `init` failed, since an authority's replacement was waiting. `install.sh` then sent the stolen keys out again, and `wick network status` said that all worked.

**The causes, and the fix of each.**

- `install.sh` sent whatever `init` had last written. It now fails if a desk's `service.key` or identity is not the folder's (`TestInstallGoesNoFurtherThanAFault`).
- `setup.sh` took a key file from before a revocation, as from an old copy of the folder. It refuses one (`TestTheGuide`).
- `wick network status` did not look at revocations. It fails until the folder's are published (`TestTheGuide`).
- `init` did nothing while a replacement waited. It goes on with the old authorities, and leaves the successor out (`network-guests.txtar`).
- The manual's commands went on after one had failed. They stop.

**The cost.** A machine that served another newsroom, with more revocations, must have its `/etc/wick` removed first.

**Found by** the outside review of 2100203, where it looked at the operator's tools.
