# 3016: Documents in cold storage were called lost

**Found by** the outside test of outside services and everyday inputs. **It showed** so: `/healthz` advised deleting their conversations, though both buckets had every byte.

**Cause.** Any error that came twice counted as a bad sector. Copies called such parts lost too, and a new archive was marked as filled without them.

**Fix.** A part is lost only if every archive says that it is missing or damaged. Otherwise it is unreadable: health fails in other words, the log has the store's, no archive counts as filled meanwhile, and commands give `ErrUnreadable`.

**Test.** `TestAPartThatCannotBeReadIsNotLostAndFillsNothing`, `TestACopyCallsLostOnlyWhatEveryPlaceLacks`.

**Cost.** A new archive is not marked until such a part is readable, mended or deleted.
