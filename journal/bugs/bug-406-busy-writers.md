# 406: busy writers silenced their source

**How it showed.** Eight goroutines wrote short lines to a source with a folder. In 20 s, 11 slots carried something and 782 went to cover.

**Cause.** A slot is filled only from saved state, and a step that was taken during the last save had always changed that again.

**Fix.** Once a slot has found the state unsaved, the next flush makes one message from what it saves, and the next slot carries that. The same run then gave 730 and 70.
To fill the slot after the flush, and send it after the commit, would have shown the disk's delay on the link.

**Test.** `TestABusyApplicationDoesNotSilenceItsSource`.

**Cost.** Such a source sends at most one packet for each save, made a slot before it leaves.

**Found by** the outside review of 2100203, where it looked at the protocol.
