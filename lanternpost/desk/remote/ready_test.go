package remote

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
)

func TestADeskThatIsNotReadyIsLeftOnlyForOneThatIs(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var ready atomic.Int64
		var desks []string
		for i := range int64(3) {
			desk := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/readyz" {
					reply(w, screens.Person{Name: fmt.Sprint(i)}, nil)
				} else if ready.Load() != i {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}))
			defer desk.Close()
			desks = append(desks, desk.URL)
		}
		c := NewClient(http.DefaultTransport, desks)
		for _, step := range [][2]int64{{0, 0}, {-1, 0}, {2, 2}, {-1, 2}, {1, 1}} {
			ready.Store(step[0])
			must.Get(c.Who(t.Context()))(t)
			time.Sleep(readyEvery / 2)
			if got := must.Get(c.Who(t.Context()))(t).Name; got != fmt.Sprint(step[1]) {
				t.Errorf("with desk %d ready, desk %s is asked", step[0], got)
			}
			time.Sleep(readyEvery)
		}
	})
}
