# 3053: a hand-over lost a whole stock if the shelf's copy was late

**Found by** the outside test of the cell's limits: 4,000 sessions on three starved desks, one of which was killed twice. A reply waited 217 s, the last 135 with all calm.

**Cause.** The heir looked for the row once, and waited 250 ms for the other desks. A later answer was thrown away. The next save then dropped the missing blocks from the bequest, so no later owner could use them either. The source was quiet, and a dry intake cannot call.

**Fix.** An heir that finds under half a stock *awaits* the rest, until a supply takes their places.

- They stay in the bequest, through any number of owners. Each is taken once, so none is spent twice.
- A snapshot shows them as neither held nor closed. The source so replaces them and keeps their credentials, as it does for blocks that a backup has forgotten.
- The heir looks again while it has bytes to send, at gaps that grow from a quarter of a second to a round trip. An idle session never does, so a cell that has dropped its shelves makes no more calls than it has replies waiting.
- Such a look reads only its own shelf, and has the other desks' copies fetched for the next. The first version waited for them with the session's lock held, which froze a test's virtual time.
- An answer that comes after a load's 250 ms goes on the shelf too.

Sources send nothing new, and no format changes.

**Tests.** `TestAReplyResumesWithinARoundTripOfALateShelf`, `TestAReplyResumesThoughTheShelfCameLate`, `TestOnlyASessionWithBytesToSendLooksForItsRowAgain` and `TestAnAnswerThatIsTooLateForOneLookServesTheNext`.

**Cost.** One call to each other desk in a round trip, for each session whose reply waits for a lost row.
