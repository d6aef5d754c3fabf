package remote

// A desk that has lost the archives, its peers or the mix network still answers most calls, only worse than another would.
// It says so at /readyz, which the client asks as a load balancer does.

import (
	"context"
	"net/http"
	"strings"
	"time"
)

// readyEvery is how often a client that is in use asks whether its desk is ready, and how long each desk has to say so.
const readyEvery = 3 * time.Second

// checkDesk begins a check, unless one is under way or has just been made.
func (c *Client) checkDesk() {
	if len(c.desks) < 2 || !c.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		c.moveToReadyDesk()
		time.AfterFunc(readyEvery, func() { c.checking.Store(false) })
	}()
}

// moveToReadyDesk stays where it is if no desk is ready, since a move costs the new desk a census.
func (c *Client) moveToReadyDesk() {
	first := c.current.Load()
	count := int64(len(c.desks))
	for i := range count {
		desk := (first + i) % count
		if c.isReady(c.desks[desk]) {
			c.current.CompareAndSwap(first, desk)
			return
		}
	}
}

func (c *Client) isReady(desk string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), readyEvery)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(desk, "/")+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := c.http.Do(r)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	response.Body.Read(make([]byte, 1<<10)) // a connection is used again only after the body's end
	return response.StatusCode == http.StatusOK
}
