package archiver

// Only the leader writes the log, and it alone may be cut off from an archive. So a put or a listing that fails, or is
// overdue, is also made through the other nodes. A second copy of a put has the same name and bytes. But it leaves by the
// same link, which may be what is slow, so only a small one is copied without a test of its way.

import (
	"context"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/stall"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
)

const (
	// A request is overdue once it has stood still for overdueAfter, or twice as long as the last of its kind took.
	// So an archive that is slow for all gets no copies.
	overdueAfter = archivelog.BeatEvery / 3
	smallPut     = 16 << 10
	largePut     = 256 << 10
	// A way that takes slowerBy times as long as another over a small request is taken for cut.
	slowerBy = 4
	// detourFor is how long the node that last succeeded is asked first, before this one tries again.
	detourFor = time.Minute
)

// A request is a put, or else a listing.
type request struct {
	Archive       string
	Name          string
	Body          []byte
	Folder, After string
}

// A kind of request takes about as long each time.
type kind struct{ put, large bool }

func (q request) kind() kind {
	return kind{q.Name != "", len(q.Body) > largePut || q.Name == "" && q.After == q.Folder}
}

func (q request) makeOf(ctx context.Context, in archivelog.Archive) ([]string, error) {
	if q.Name != "" {
		return nil, in.Put(ctx, q.Name, q.Body)
	}
	return in.List(ctx, q.Folder, q.After)
}

const requestMethod peer.Method[request, []string] = "wick.archive-request/1"

func (a *Archiver) serveRequest(ctx context.Context, q request) ([]string, error) {
	at := slices.IndexFunc(a.archives, func(in archive) bool { return in.String() == q.Archive && !in.Local() })
	if at < 0 {
		return nil, peer.ErrNotReady
	}
	return q.makeOf(ctx, a.archives[at].Archive)
}

// A detour is an archive, by any node's way to it.
type detour struct {
	archivelog.Archive
	node *Archiver

	mu     sync.Mutex
	via    string // the node that is asked first, or nothing for this one
	since  time.Time
	lasted map[kind]time.Duration
}

// withDetour leaves a folder as it is, since another node's of the same name may be another folder.
func (a *Archiver) withDetour(in archive) archive {
	if !in.Local() {
		in.Archive = &detour{Archive: in.Archive, node: a, lasted: map[kind]time.Duration{}}
	}
	return in
}

func (d *detour) Put(ctx context.Context, name string, body []byte) error {
	_, err := d.make(ctx, request{Archive: d.String(), Name: name, Body: body})
	return err
}

func (d *detour) List(ctx context.Context, folder, after string) ([]string, error) {
	return d.make(ctx, request{Archive: d.String(), Folder: folder, After: after})
}

// An outcome is that of a request by one way.
type outcome struct {
	via   string
	took  time.Duration
	names []string
	err   error
}

// make returns the first success, or else this node's own error.
func (d *detour) make(ctx context.Context, q request) (_ []string, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ways, patience := d.plan(q.kind())
	outcomes := make(chan outcome, len(ways))
	var moved atomic.Pointer[time.Time]
	ctx = stall.Notify(ctx, func() { moved.Store(new(time.Now())) })
	var overdue chan struct{}
	var deadline <-chan time.Time
	begun := 0
	for ended := 0; ended < len(ways); {
		if begun < len(ways) {
			via := ways[begun]
			begun++
			moved.Store(new(time.Now()))
			go func() { outcomes <- d.try(ctx, via, q) }()
			if begun < len(ways) {
				overdue = make(chan struct{})
				go d.closeIfOverdue(ctx, overdue, via, q, patience, &moved)
			}
		}
		select {
		case <-overdue:
			overdue = nil
		case o := <-outcomes:
			if o.err == nil {
				d.note(q.kind(), o)
				return o.names, nil
			}
			ended++
			if o.via == "" {
				failure = o.err
			}
			if failure != nil && ended > len(ways)/2 { // a node that hangs must not hide an archive that refuses
				deadline = time.After(patience)
			}
		case <-deadline:
			return nil, failure
		}
	}
	return nil, failure
}

// closeIfOverdue waits until a request has stood still for its patience. A put whose way still answers is only queued,
// unless it stands still for nearly all the time that it is given.
func (d *detour) closeIfOverdue(ctx context.Context, overdue chan<- struct{}, via string, q request, patience time.Duration, moved *atomic.Pointer[time.Time]) {
	for pause := patience; sleep(ctx, pause); {
		still := time.Since(*moved.Load())
		pause = patience - still
		if pause > 0 {
			continue
		}
		if len(q.Body) <= smallPut || still > patienceFor(len(q.Body))-requestPatience/2 || d.isCut(ctx, via, q.Name) {
			close(overdue)
			return
		}
		pause = archivelog.BeatEvery
	}
}

// isCut lists what follows a name, by every way. One is cut if it fails, or another is far quicker. A full link slows all alike.
func (d *detour) isCut(ctx context.Context, via, name string) bool {
	apart, cancel := context.WithCancel(context.Background()) // since this is no progress of the put's
	defer cancel()
	folder, _ := path.Split(name)
	q := request{Archive: d.String(), Folder: folder, After: name}
	ways, _ := d.plan(q.kind())
	outcomes := make(chan outcome, len(ways))
	for _, way := range ways {
		go func() { outcomes <- d.try(apart, way, q) }()
	}
	var outdone <-chan time.Time
	for {
		select {
		case o := <-outcomes:
			if o.via == via {
				return o.err != nil
			}
			if o.err == nil && outdone == nil {
				outdone = time.After(max(overdueAfter, slowerBy*o.took) - o.took)
			}
		case <-outdone:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (d *detour) plan(k kind) (ways []string, patience time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.since) > detourFor {
		d.via = ""
	}
	ways = []string{d.via}
	for _, via := range append([]string{""}, d.node.replica.OtherVoters()...) {
		if via != d.via && !d.node.replica.Gone(via) {
			ways = append(ways, via)
		}
	}
	patience = max(overdueAfter, 2*d.lasted[k])
	if k.large && !k.put { // no segment waits for a survey, and each copy has the store walk the whole log
		patience = max(patience, requestPatience)
	}
	return ways, patience
}

func (d *detour) try(ctx context.Context, via string, q request) (o outcome) {
	began := time.Now()
	if via == "" {
		o.names, o.err = q.makeOf(ctx, d.Archive)
	} else {
		o.names, o.err = requestMethod.Ask(ctx, d.node.replica.Peers().Apart(via), q)
	}
	o.via = via
	o.took = time.Since(began)
	return o
}

func (d *detour) note(k kind, o outcome) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lasted[k] = o.took
	if o.via != d.via {
		d.via = o.via
		d.since = time.Now()
	}
}
