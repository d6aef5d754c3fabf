package lab

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// chief is the district whose editors' process also keeps the overview.
const chief = 0

// An overview adds up the districts' boards, so that all the hosts end the run together.
type overview struct {
	mu      sync.Mutex
	notices []notice // the latest, by district
	end     time.Time
}

// A bulletin is the state of the whole run.
type bulletin struct {
	Now    time.Time
	Phase  phase     // the one that every district has reached
	End    time.Time // of the drain, once it has ended
	Counts counts
}

func newOverview(districts int) *overview { return &overview{notices: make([]notice, districts)} }

func (o *overview) addRoutes(mux *http.ServeMux) {
	route(mux, "/bulletin", func(context.Context, struct{}) (bulletin, error) { return o.bulletin(), nil })
	route(mux, "/notice", func(_ context.Context, n notice) (bulletin, error) {
		o.post(n)
		return o.bulletin(), nil
	})
}

func (o *overview) post(n notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n.Phase = max(n.Phase, o.notices[n.District].Phase) // notices may overtake each other
	o.notices[n.District] = n
}

func (o *overview) bulletin() bulletin {
	o.mu.Lock()
	defer o.mu.Unlock()
	b := bulletin{Now: time.Now(), Phase: judged}
	for _, n := range o.notices {
		b.Phase = min(b.Phase, n.Phase)
		b.Counts.add(n.Counts, 1)
	}
	if b.Phase >= readingBack && o.end.IsZero() {
		o.end = b.Now
	}
	b.End = o.end
	return b
}

// postNotice copies the district's notice to the overview.
func (e *editors) postNotice(ctx context.Context) (b bulletin, err error) {
	n := e.board.notice()
	n.District = e.self.District
	err = e.layout.askBoard(ctx, chief, "/notice", n, &b)
	return b, err
}

// enter moves the district on, and returns once all the others are as far, or ctx has ended.
func (e *editors) enter(ctx context.Context, p phase) bulletin {
	e.board.enter(p)
	for {
		b, err := e.postNotice(ctx)
		if err == nil && b.Phase >= p || !sleep(ctx, boardPoll) {
			return b
		}
	}
}
