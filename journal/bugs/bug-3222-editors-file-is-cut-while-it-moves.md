# 3222: The download of an editor's file was cut after two minutes, while its bytes were coming

**Found by** the outside test of the clients, on a link of 5 Mbit/s.

**Cause.** Only bytes for the browser counted as progress, and it gets none until the hash is checked.

**Fix.** Bytes from the desk count too, for a download and for an export.

**Test.** `TestAnEditorsFileIsDownloadedAndExportedOnASlowLink`.

**Cost.** None.
