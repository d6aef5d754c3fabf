# 1124: Ctrl-C at the editor's passphrase does nothing

**Found by** the outside test of ordinary inputs.

**Cause.** The first signal only ends a context, which the prompt did not heed.

**Fix.** It heeds it, and puts the terminal back.

**Test.** `TestCtrlCEndsThePromptForThePassphrase`.

**Cost.** None.
