# 1252: a saved message turned *failed* when its session was aborted

**Found by** the second outside check of the record.

**How it showed.** `Delivery` of a finished stream changed once the service made way.

**Cause.** Any `Reason` failed every finished stream, since a tomb could not tell which had been cut.

**Fix.** The cuts now account for [every stream](../what-a-finished-stream-delivered.md), so they alone decide, unless an end has lost what it had saved.

**Test.** `TestASavedMessageStaysSavedAfterAnAbort`.

**Cost.** See that entry.
