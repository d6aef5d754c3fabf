# 1069: a power cut brings back an erased conversation's settings

**Found by** the outside test under stress.

**Cause.** The removal was not synced.

**Fix.** Names now change only through `internal/base/durable`, which syncs their folder. Lint forbids the bare calls.

**Test.** `TestErasingOutlastsAPowerCut`.

**Cost.** A sync for each removal.
