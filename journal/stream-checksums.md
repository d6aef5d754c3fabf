# Telling that one end has come back with an old disk

**The problem.** Offsets alone cannot show it. The intake is restored from a backup; the editor
writes 200 new bytes where 100 lost ones were; the source, which has the lost 100, takes the last 100
of the new ones, and acknowledges them all. Both ends are content and the stream is garbage.

**Considered, and not built.** A counter of saves, echoed by the peer, catches up by itself after
enough saves. A history of epochs is exact, but must be kept for as long as a source may be away, and
fails sessions that lost nothing.

**Chosen.** Every piece carries the CRC-32C of the whole stream up to its end, and every
acknowledgement the CRC up to what it acknowledges. Each end checks before it delivers or trims. It
costs five bytes a frame, keeps no history, also checks the erasure decoder, and fails exactly the
sessions that have lost bytes (`TestOldDiskFailsOpenly`, `TestOldDiskThatLostNothingCarriesOn`).

It needed one more rule. A finished stream is forgotten, and "I have forgotten it" would pass for an
acknowledgement of whatever a restored end writes next. So a stream is forgotten only once *both*
ends have said that they need nothing more, and an end that hears "forgotten" before it has said so
knows that it has lost state.

**What we missed.** A restored intake also numbers its replies from the backup's count, so the source
took every snapshot for an old one, and replies crawled along on probes. A session that is loaded
now starts its numbers from the clock.

A source that runs from an old copy of its folder has an old life's number. The intake answers it on
its own blocks, and it fails as superseded, leaving the newer copy's session alone.
