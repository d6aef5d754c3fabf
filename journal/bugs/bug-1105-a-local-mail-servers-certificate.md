# 1105: reminders failed through a local mail server with a self-signed certificate

**Found by** the outside test of ordinary inputs.

**How it showed.** Its certificate named the machine, and not `localhost`.

**Cause.** A local server was excused from TLS only if it offered none.

**Fix.** A local server's certificate may have any name. Who signed it is checked only if a password is to be sent.

**Test.** `TestMailGoesThroughAServerOnThisMachineWhateverItsCertificateNames`.

**Cost.** None: such a server could already do without TLS.
