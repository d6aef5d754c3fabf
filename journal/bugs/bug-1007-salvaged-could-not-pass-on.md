# 1007: after a salvage nobody could pass on a restricted or a team's conversation

**Found by** the outside test of cells.

**How it showed.** The editor `salvaged` got a 409 or a 404 for them, and inviting that name ended the warning.

**Cause.** No signed audience names that editor, and no team has it. But the desk counted it as a reader.

**Fix.** In a sealed newsroom such conversations stay stranded until they are passed on or handed over, whether or not the name is taken. See [one rule for who may read](../who-may-read.md).

**Test.** `TestWhatIsKeptToSalvagedStaysStrandedInASealedNewsroom`.

**Cost.** One hand-over gives all of a team's salvaged conversations to one heir. If a signed audience does not name that heir, it takes the safe.
