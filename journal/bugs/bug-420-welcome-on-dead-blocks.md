# 420: an opening was welcomed on dead blocks

**How it showed.** After the middle layer came back with new keys, some openings took a minute or never ended (`scenarios/extra/stalled-opening.toml`).

**Cause.** The intake took a later hello's blocks, and ignored its list of dead ones. So it spent the dead ones first, two to a welcome.

**Mend.** A hello revokes blocks as any other supply does. An old hello that comes late names fewer, and a block that is dead stays so.

**Test.** TestAnOpeningIsNotWelcomedOnDeadBlocks. Without the mend three of its ten openings took 4 to 6 blocks and 40 to 45 s from the layer's return. With it each takes 2 blocks, and at most 19 s. It costs nothing.

The scenario no longer tells the two apart: it passed once just before the mend, and once after it, with slowest openings of 45 and 46 s on a busy machine.

**Found by** the outside review of 2100203, where it looked at the line.
