# K26: an export through the editors' program is logged as downloads

**Found by** [the attack on sealing](../sealing-attacked.md).

**How it showed.** The audit log had a "read" line and two "downloaded" lines beside the export, which was "done" before it had begun.

**The cause.** A desk knew an export's parts by a context, which does not cross from the program.

**The fix.** The desk gives a signed ticket, for that sign-in and the entries that there were. The outcome comes at the end. A program can say only "done" or "stopped short", so it cannot hide an export.

**The test.** `TestAnExportHasOneLineInTheAuditLogWithItsOutcome`.

**The cost.** The call `Export` is now `BeginExport` and `EndExport`, so a program and a desk of different releases refuse an export, and say why.
