# A WebSocket under the link

A browser can open nothing else, and many networks let only HTTPS out. The plain link says `wick/1` in the clear.

**What goes inside.** A browser cannot pin a key, so the outer TLS cannot be what a source trusts. The whole link runs inside, its TLS included. That encrypts twice.
In a profile of an upload from a browser, the inner cipher was about 1% of the work, so a lighter inner handshake of our own would have bought nothing.

**How a gateway reads it.** A gateway's one loop takes sockets away from Go's runtime, and shares its time among addresses ([relay-loop](relay-loop.md)). We considered three ways, and built only the last.

| | why not, or why |
| --- | --- |
| a reverse proxy in front | It sees every source's address, and hides them from the limits. |
| a library's server, copying to a socket pair that the loop reads | Two goroutines and three descriptors for each source. The outer decryption would happen outside the loop, where no address has a share, so a flood could use it to get round the limits. |
| **the outer TLS and the framing as layers under the link's TLS** | Go's TLS keeps its place when a read runs dry, so it stacks. Nothing in the poller, the lobby or the gateway had to learn of WebSocket, and the gateway's tests of limits run again over it unchanged. |

The price is 200 lines of framing by hand. The libraries' readers wait for a whole header, and a relay is held to 16 modules, which it has. A fuzzer checks that reading a
byte at a time gives what reading at once does, and Chromium and Firefox are the other implementations. Answering each ping at once would have let a peer that
reads nothing grow a backlog, so the last ping is answered with the next write.

**Where the address goes.** Only in the network file. In the roster it would have changed the view's format for nothing: the page's policy names the gateways that it
may reach, so a browser could not use one that it learned of later. A page is refused unless every gateway has one, or a browser's draw would differ from the program's.

**No falling back.** A program that tried the plain way first would have named Wick before it found that it should not. `--web` is a choice, and an HTTP proxy implies it.
The test plays such a proxy, and looks through all that is not encrypted.

**On the way,** the source's program turned out to link Prometheus, protobuf and `net/http`, only because frames and paths lay in the relays' package.
Moving them to `internal/network/mixnet` took it from 23 modules to 14. The program had compiled to 6.1 MB gzipped; the page, which has since gained sealing and four languages, is 4.9.
