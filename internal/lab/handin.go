package lab

// A message is sent on one host and received on another, so no host can judge it alone. After a run with
// several districts, each host hands its lines in to the judges of the districts that they speak of.
// The intake's lines have only sessions' IDs, so first the sources' hosts say whose those are.
//
//	sources' hosts ──claims──▶ register ──claims of one cell──▶ intake's hosts
//	every host ──lines──▶ each district's judge ──judgement──▶ Merge

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

const (
	// claimsLimit is how long the register waits for a host of sources that may have been lost.
	claimsLimit = 3 * time.Minute
	// handInLimit is how long a judge waits for any host. It leaves time after claimsLimit.
	handInLimit = claimsLimit + time.Minute
	// judgingLimit is the longest that a judge may take once it has all its lines.
	judgingLimit = 5 * time.Minute
	// attemptLimit gives up one request, so that a lost connection is replaced.
	attemptLimit = time.Minute
)

// forRecords stretches a limit on handling what a run has left behind, which grows with its length.
func (l *Layout) forRecords(limit time.Duration) time.Duration {
	return limit * (1 + l.Scenario.Duration/(20*time.Minute))
}

// hostsJudge says whether the hosts judge a run themselves, so that its records need not be fetched.
func (l *Layout) hostsJudge() bool { return len(l.Hosts) > 1 }

// seeJudged hands in this host's lines, and waits for the judges if it has any.
// A failure loses nothing, since the lines also stay here.
func (h *host) seeJudged(ctx context.Context, name string) {
	h.end(scenario.Intake, scenario.Authority) // they have nothing more to say
	fmt.Fprintln(h.Console, "handing in the records")
	ctx, cancel := context.WithTimeout(ctx, h.layout.forRecords(handInLimit+judgingLimit))
	defer cancel()
	if err := h.handIn(ctx, name); err != nil {
		fmt.Fprintf(h.Console, "the records were not handed in, so fetch every host's %s folder: %v\n", partsDir, err)
	}
	if h.count(scenario.Editor) == 0 {
		return
	}
	if !h.watch(ctx, name, judged) {
		fmt.Fprintf(h.Console, "not every district was judged, so fetch every host's %s folder\n", partsDir)
	}
	sleep(ctx, lastLook)
}

func (h *host) handIn(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, h.layout.forRecords(handInLimit))
	defer cancel()
	// Hosts on one machine may share a folder, so each takes only its own writers' parts.
	writers := []string{name}
	for p := range h.children {
		writers = append(writers, p.Name)
	}
	claims, err := h.exchangeClaims(ctx, writers)
	if err != nil {
		return err
	}
	packs, err := h.pack(writers, claims)
	if err != nil {
		return err
	}
	errs := make([]error, len(packs))
	var all sync.WaitGroup
	for district := range packs {
		all.Go(func() {
			errs[district] = insist(ctx, func(ctx context.Context) error {
				_, err := h.layout.post(ctx, h.layout.boardAddress(district), "/lines/"+strconv.Itoa(h.Index), packs[district].Bytes())
				return err
			})
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// exchangeClaims gives the register this host's claims, and returns those for the cells that it has nodes of.
func (h *host) exchangeClaims(ctx context.Context, writers []string) (claims []record.Claim, err error) {
	filed := filing{Host: h.Index}
	filed.Claims, err = record.Claims(partsOf(h.Records, h.Start), writers, h.layout.districts())
	if err != nil {
		return nil, err
	}
	for p := range h.children {
		if p.Role() == scenario.Intake && !slices.Contains(filed.Cells, int(p.Cell)) {
			filed.Cells = append(filed.Cells, int(p.Cell))
		}
	}
	err = insist(ctx, func(ctx context.Context) error {
		return h.layout.ask(ctx, h.layout.boardAddress(chief), "/claims", filed, &claims)
	})
	return claims, err
}

// pack compresses the writers' lines, district by district.
func (h *host) pack(writers []string, claims []record.Claim) ([]bytes.Buffer, error) {
	packs := make([]bytes.Buffer, h.layout.districts())
	var packers []io.Writer
	for i := range packs {
		packer, _ := gzip.NewWriterLevel(&packs[i], gzip.BestSpeed) // the level is a valid one
		defer packer.Close()                                        // memory takes any write
		packers = append(packers, packer)
	}
	return packs, record.Deal(partsOf(h.Records, h.Start), writers, claims, packers)
}

// insist tries until it succeeds or ctx ends.
func insist(ctx context.Context, try func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptLimit)
		err := try(attempt)
		cancel()
		if err == nil || !sleep(ctx, time.Second) {
			return err
		}
	}
}

// A filing is what a host tells the register, and what it wants to know.
type filing struct {
	Host   int
	Claims []record.Claim
	Cells  []int
}

// A register gathers the claims of all the sources. The chief keeps it.
type register struct {
	mu      sync.Mutex
	awaited map[int]bool // the hosts of sources that have not filed
	byCell  map[int][]record.Claim
	asked   time.Time // when a cell's claims first were
}

func newRegister(l *Layout) *register {
	r := &register{awaited: map[int]bool{}, byCell: map[int][]record.Claim{}}
	for _, p := range l.withRole(scenario.Source) {
		r.awaited[p.Host] = true
	}
	return r
}

func (r *register) addRoutes(mux *http.ServeMux) {
	route(mux, "/claims", func(_ context.Context, f filing) ([]record.Claim, error) { return r.file(f) })
}

// file may be given one filing many times.
func (r *register) file(f filing) (claims []record.Claim, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited[f.Host] {
		delete(r.awaited, f.Host)
		for _, c := range f.Claims {
			r.byCell[c.Cell] = append(r.byCell[c.Cell], c)
		}
	}
	if len(f.Cells) == 0 {
		return nil, nil
	}
	if r.asked.IsZero() {
		r.asked = time.Now()
	}
	if len(r.awaited) > 0 && time.Since(r.asked) < claimsLimit {
		return nil, fmt.Errorf("%d hosts of sources have yet to name their sessions", len(r.awaited))
	}
	for _, cell := range f.Cells {
		claims = append(claims, r.byCell[cell]...)
	}
	return claims, nil
}
