# A stranger's use of the manual

A developer who had not written them followed services.md, network.md, library.md, mobile.md and "Plan it" at 73de5bc6, on three cores of a busy machine. Each figure is one run.

## What was wrong

**2225: `wick-connect` took 17 GB for 255 uploads that their server did not read,** and was still growing. A stream takes a whole window of 12 MiB at once, and that costs about six times its size
in a session with no disk. `serve` has a budget, and stayed under 360 MiB. Now the streams that hold over 64 KiB share one window, and the rest waits in the clients' sockets.

| peak MiB of `wick-connect` | before | over 256 KiB | over 64 KiB |
| --- | --- | --- | --- |
| 16 uploads, not read | 1,180 | 104 | 120 |
| 255, not read | over 17,000 | 370 | 143 |
| 200 of 300 KiB | 580 | 530 | 246 |

That has a price. With `--fast`, those 200 took 38.2 and 37.1 s, in turn with 30.3 and 30.3 s before. With the bound at 256 KiB they took 33.1 s, once. One upload of 30 MiB, and eight of 4 MiB, were no slower.

**2226: sixteen well-formed addresses at which nobody answers shut out a good service,** and ended its idle session. Any page can name those. Now only a session that has opened takes a place,
and openings take turns, sixteen at a time. Beside 40 such names an open service answered in 0.4 s, and a new one in 7.4 s.

**2227: the plant `trial-clean-end` had been removing the wrong line** since `socket.go` was split from `splice.go`. Both have that line, and only the first decides what a kill does. As it stood the plant was not caught, and now it is.

`mobile` took the reader's folder for a conversation, or failed obscurely, by chance. Its manual lacked a `go get`, without which a program that imports it does not build.

## The exception for Unix sockets

We tried to refute it. Linux does reset a Unix socket that is closed with bytes unread, so `serve` could leave the last byte of an answer unread. That fails where it matters:
a server that is taking an upload has said nothing, and reads a clean end whatever the options. Never closing would leak the server's connections, and not survive a kill.
So the exception stands. It takes nothing from the promise for TCP.

## What held

- curl, git, ssh, psql and Chromium at 10% loss, and 200 of 200 by `curl -Z`. Behind 256 connections, 36 were served in exactly their order, and one that was left was reset at 30 s.
- 20,000 damaged SOCKS5 openings beside 2,000 unfinished ones: none was granted without the right name, no descriptor leaked, and a resolver of our own heard nothing.
- Every spelling of a loopback address was refused, or was no address to Go. So was a name that moved there later. The machine's own outside address is not refused, as the manual says.
- network.md from `make dist`, with the tests' stand-ins for ssh and systemd, and a second service added later.
- Both ways of installing, as far as a reply. An outside program on `mobile` had a reply 1.2 s after `NetworkChanged`, though its old links were not dead.
- Files with a byte-order mark, CRLF and the like were read, or refused.
- The plan's test with `-lab`: the cores were planned as 0.72 to 0.96 of the runs', and the memory as 0.88 to 1.17. It does not measure bandwidth again.
