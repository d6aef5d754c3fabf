package desk

// Each page of a search is a line of the audit log, and any page may find a restricted conversation, however long
// after the first. So another editor is shown the words only once every cell has looked through its whole log, and found
// no page of that search with a conversation that the reader may not see.
//
// Pages are of one search if they have the same editor, and the same words or series. A series is drawn at random, goes
// from page to page in the cursor, and ends each line's key. It is what still ties a page to the rest once a deletion has taken its words.

import (
	"context"
	"crypto/rand"
	"regexp"
	"slices"
	"strings"
	"sync"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/tipline"
)

const (
	seriesMark   = "_"
	seriesLength = 8
)

var validSeries = regexp.MustCompile(`^[A-Z2-7]{8}$`)

// cutSeries takes the series off a cursor, or draws one.
func cutSeries(cursor string) (rest, series string) {
	rest, series, _ = strings.Cut(cursor, seriesMark)
	if !validSeries.MatchString(series) {
		series = rand.Text()[:seriesLength]
	}
	return rest, series
}

// A pageName is what a page of a search is known by. Words and Series may be empty.
type pageName struct{ Editor, Words, Series string }

func nameOfPage(key string, e event) pageName {
	_, series, _ := strings.Cut(key, seriesMark)
	return pageName{e.Editor, e.Detail, series}
}

func (p pageName) goesWith(other pageName) bool {
	sameWords := p.Words != "" && p.Words == other.Words
	sameSeries := p.Series != "" && p.Series == other.Series
	return p.Editor == other.Editor && (sameWords || sameSeries)
}

// A finding is a page that found something.
type finding struct {
	pageName
	Conversations []tipline.ID
	Deleted       bool // it found others too
}

// findings is one cell's answer. It says nothing unless it is Whole.
type findings struct {
	Pages []finding
	Whole bool
}

var findingsMethod = intake.Method[[]pageName, findings]("desk.findings")

// findingsOf returns those of all the pages that go with some, and whether every cell has read all its log.
func (d *Desk) findingsOf(ctx context.Context, wanted []pageName) (all []finding, whole bool) {
	if len(wanted) == 0 {
		return nil, true
	}
	answers, silent := fanout.Gather(ctx, d.cells, d.cells.All(), findingsMethod, wanted, findingsTime+fanout.Patience)
	whole = len(silent) == 0
	for _, answer := range answers {
		all = append(all, answer.Pages...)
		whole = whole && answer.Whole
	}
	return all, whole
}

// findingsHere gives up in time to answer, or the cell would be taken for silent.
func (d *Desk) findingsHere(ctx context.Context, wanted []pageName) (found findings, _ error) {
	ctx, cancel := context.WithTimeout(ctx, findingsTime)
	defer cancel()
	var mu sync.Mutex
	add := func(pages []finding) {
		mu.Lock()
		defer mu.Unlock()
		for _, page := range pages {
			if slices.ContainsFunc(wanted, page.goesWith) {
				found.Pages = append(found.Pages, page)
			}
		}
	}
	for line, err := range d.node.Entries(ctx, auditPrefix, "") {
		if err != nil {
			return findings{}, nil
		}
		add(findingsIn(line))
	}
	bundles, err := d.bundles(ctx) // a line that is folded meanwhile is then in both, and never in neither
	if err == nil {
		err = forEach(ctx, bundles, func(ctx context.Context, b bundle) error {
			pages, err := d.findingsInBundle(ctx, b)
			add(pages)
			return err
		})
	}
	found.Whole = err == nil
	return found, nil
}

func (d *Desk) findingsInBundle(ctx context.Context, b bundle) ([]finding, error) {
	if pages, known := d.foldedFindings.Load(b.Key); known {
		return pages.([]finding), nil
	}
	select {
	case d.unbundling <- struct{}{}:
		defer func() { <-d.unbundling }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	lines, err := d.unbundle(ctx, b)
	if err != nil {
		return nil, err
	}
	pages := findingsIn(lines...)
	d.foldedFindings.Store(b.Key, pages)
	return pages, nil
}

func findingsIn(lines ...intake.Entry) (pages []finding) {
	for _, line := range lines {
		if e := decoded[event](line.Value); e.Paged && len(e.Conversations)+e.Deleted > 0 {
			pages = append(pages, finding{nameOfPage(line.Key, e), e.Conversations, e.Deleted > 0})
		}
	}
	return pages
}
