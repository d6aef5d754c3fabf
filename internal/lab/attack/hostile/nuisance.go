package hostile

// This file is what the attacker does all along, beside its tricks: none of it needs a session.

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
)

// redialAfter is the pause before a link that was hung up on is made again.
const redialAfter = time.Second

// ping asks a gateway for far more answers than any source would.
func (r *raid) ping() {
	for ; r.ctx.Err() == nil; time.Sleep(redialAfter) {
		gateway := r.network.Gateways[0] // all at one, to have it evicted
		conn, err := link.Endpoint{Dialer: r.dialMetered}.Dial(r.ctx, gateway.Address, gateway.Identity)
		if err != nil {
			continue
		}
		err = conn.Send(mixnet.FrameHello, mixnet.Hello{Secret: [32]byte(noise(32))}.Bytes())
		for ; err == nil; time.Sleep(time.Second) {
			for range linkRate {
				conn.Queue(mixnet.FramePing)
			}
			err = conn.Flush()
		}
		conn.Close()
	}
}

// stall begins a handshake with an authority or a gateway, and never finishes it.
func (r *raid) stall() {
	record := []byte{22, 3, 1, 0x40, 0} // TLS's header of a handshake of 16 KiB, which never comes
	nodes := slices.Concat(r.network.Authorities, r.network.Gateways)
	for ; r.ctx.Err() == nil; time.Sleep(redialAfter) {
		conn, err := r.dialMetered(r.ctx, "tcp", nodes[mixnet.Rand.IntN(len(nodes))].Address)
		if err != nil {
			continue
		}
		conn.Write(record)
		io.Copy(io.Discard, conn)
		conn.Close()
	}
}

// guess tries to sign in, by turns as a real editor and as nobody, each time from another address.
func (r *raid) guess() {
	client := &http.Client{Transport: &http.Transport{DialContext: r.dialMetered, DisableKeepAlives: true}, Timeout: stepTimeout}
	pace := rate.NewLimiter(rate.Limit(r.Guesses), 1)
	for n := 0; pace.Wait(r.ctx) == nil; n++ {
		name := []string{r.Editor, fmt.Sprint("nobody-", n)}[n%2]
		body := fmt.Sprintf(`{"name":%q,"passphrase":"a guess","code":"%06d"}`, name, mixnet.Rand.IntN(1e6))
		go func() {
			response, err := client.Post(r.Desks[mixnet.Rand.IntN(len(r.Desks))]+"/api/login", "application/json", strings.NewReader(body))
			if err == nil {
				response.Body.Close()
			}
		}()
	}
}
