# 1843: a return did not end the conversation on the first device

**Found by** the record, seed 41042, `cells-upgrade`. It broke P42, and nothing else.

**How it showed.** Source s00 left its device 2 at 170.62 s, and that device had not learnt of the return at 412.49 s.

**Cause.** Not known. Nobody has read the logs.

**Fix.** None was tried. **Test.** None but that run.

**Seen again** three times in record 7719 `cells-recent-upgrade`, through the converter, and there the record was read. Each first device still ran the earlier program, which the recorder replaces only on a source's present device.
The newsroom cannot speak to that program. Two said that they were too old, after 15 s. The third was idle, and showed "Connected" for the 187 s that were left: it knocks only after five probes, up to 45 s apart.
The first run's record is gone, so that this was its cause too is a guess.

**Now** the recorder stops such a device, and expects no word from it. The wait is in the earlier program, and stays.
