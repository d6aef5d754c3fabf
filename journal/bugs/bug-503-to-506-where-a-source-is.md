# 503 to 506: four ways to learn where a source is

Each has a file of its own now: [503](bug-503-the-beat-of-constant-pacing.md), [504](bug-504-shaking-a-constant-clock.md), [505](bug-505-pinging.md), and [506](bug-506-a-sources-gateways.md).

**Found by** the outside review of 2100203, where it looked at the source's side.
