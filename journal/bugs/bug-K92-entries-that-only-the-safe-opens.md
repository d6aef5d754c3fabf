# K92: some entries can be opened only at the safe

**Found by** record 9002, in [the twelfth look](../twelfth-look.md).

**How it showed.** Three messages were sealed to one editor, whom a colleague then shut out.

**Cause.** A source seals to the readers of whom it has heard. Nobody else has the key.

**Fix.** None was built. Refusing to shut out an editor who alone can open something would let that editor stay for ever, by writing one such entry. A lost laptop can share nothing. The page warns, and the safe opens both.

**Test.** None.

**Cost.** None.
