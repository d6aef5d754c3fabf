# Ordinary clients

Of 50 parallel requests by `curl`, 18 were reset in every run: idle kept-alive connections held a session's 32 streams. There was no proxy, so a browser could not
use Wick, and PostgreSQL behind `serve` gave a stranger its superuser.

## More streams

The intake says how many it allows, in a frame of three bytes. A service that keeps to 32 sends none, so the tip line's packets are as they were.

Raising the number was not enough, by reading. Every packet carried as many reports as fitted, and the first place moved by one stream a packet. Beside a full symbol there is room for about six.
The runs of forgotten streams came after the reports, so with 200 streams they would never have been sent, and a stream whose last report was lost would never have finished.
With over 32 streams, the reports that have been sent least now go first, and so do the runs that the other end still speaks of. Half of the room is left to short pieces.

One run each, by `curl` through SOCKS5, with holds of 450 ms. Both networks ran at once on three cores. Figures are seconds.

| | no loss | 10% loss |
| --- | --- | --- |
| the first request, with the session's opening | 3.8 | 4.2 |
| 1 KB | 1.9 | 1.6 |
| the same, beside 240 idle connections | 2.6 | 2.4 |
| 1 MB | 24.9 | 25.5 |
| the same, beside 240 idle connections | 23.6 | 22.5 |
| 50 at once, all answered | 4.1 | 5.5 |
| 200, 50 at a time, all answered | 13.9 | 13.4 |
| 200 at once, all answered (two runs) | 16.8, 14.4 | 15.1, 13.3 |

At 10% loss, side by side: a page with a script's request in Chromium took 5.3 s, one query by psql with a password 10.3 s, a 200 KB `git clone` over HTTP 11.1 s, and `ssh echo` 12.4 s.

## Ports

| | why not |
| --- | --- |
| two bytes at the head of each stream | A Go service, and a library's client of `serve`, would read or lack them. |
| the same, only if the service asks | A restart of `serve` with other flags would pass the header to a server as data. |
| a session for each port | Each costs an opening and its own cover, and the port must still be told. |
| **a frame beside the stream** | Chosen. A later stream's name opens the earlier ones, so every packet gives the ports of all that the intake may lack. |

Only the last was built.

## SOCKS5

The opening is 100 lines of our own. `github.com/things-go/go-socks5` and `github.com/txthinking/socks5` could not be had. `github.com/armon/go-socks5` has not changed since 2016.
Tailscale's would bring its whole module. A library's server also does the copying, which here must keep resets and receipts.

Success is answered as soon as the session is open, and not when the server has been reached, which saves a round trip. A port with no server therefore shows as a reset.

A draw of gateways rested on the key and the service's address. With a proxy, a page could then name a hundred addresses, and show the client to every gateway. So one file serves all services.

## Strangers at a loopback address

Another source address in 127/8 does not help, since many servers trust all of it. `serve` cannot find out whom a server trusts, so it refuses until the operator says. It checks again at each dial, in case a name has moved.
