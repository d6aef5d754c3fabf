package desk

// Each node indexes only its own cell. A page of the inbox, or of a search, is every cell's own
// page, merged. The same cursor serves all cells, since it is a place in time.

import (
	"context"
	"slices"

	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
)

var listMethod = intake.Method[listRequest, listing]("desk.list")

// serveCells has this node answer the other cells' desks.
func (d *Desk) serveCells() {
	listMethod.Serve(d.node, d.listForOther)
	auditMethod.Serve(d.node, d.linesHere)
	admitsMethod.Serve(d.node, d.admitsHere)
	dispatchMethod.Serve(d.node, d.mergeDispatch)
	surveyMethod.Serve(d.node, d.surveyHere)
	purgeMethod.Serve(d.node, d.purgeHere)
	staffMethod.Serve(d.node, d.staffUnless)
	mergeMethod.Serve(d.node, d.mergeForOther)
	inheritMethod.Serve(d.node, d.inherit)
	d.room.OnRetire(d.handOver)
}

type listRequest struct {
	Editor  string
	Query   query
	Limit   int
	Counted bool // asks for Counts and Labels
}

// A listing is a page of conversations, from one cell or from all.
type listing struct {
	Rows []newsroom.Summary
	// Next is a cursor, if there may be more. All conversations up to it have been looked at.
	Next   string
	Counts map[string]int // by view
	Labels map[string]int
	Silent fanout.Silence
}

// browse returns a page for the visit's editor. If it is a search, it is in the audit log before it is shown.
func (d *Desk) browse(v *visit, req listRequest) (listing, error) {
	req.Editor = v.editor.Name
	found, err := d.list(v.ctx, req)
	if err != nil || req.Query.Search == "" {
		return found, err
	}
	var hits []lanternpost.ID
	for _, r := range found.Rows {
		hits = append(hits, r.ID)
	}
	if err := d.record(v, "searched", req.Query.Search, hits...); err != nil {
		return listing{}, err
	}
	return found, nil
}

// list returns a page of the whole newsroom, as far as its cells answer.
func (d *Desk) list(ctx context.Context, req listRequest) (listing, error) {
	if !d.cells.Several() {
		return d.listHere(ctx, req)
	}
	if _, err := parsePlace(req.Query.After); err != nil {
		return listing{}, err
	}
	limit := fanout.Patience
	if req.Query.Search != "" {
		limit += searchTime
	}
	pages, silent := fanout.Gather(ctx, d.cells, d.cells.All(), listMethod, req, limit)
	all := mergeListings(pages, req.Limit)
	all.Silent = silent
	return all, nil
}

// listForOther refuses if this node is cut off, since its index would then be out of date.
func (d *Desk) listForOther(ctx context.Context, req listRequest) (listing, error) {
	if err := d.cells.CheckMajority(ctx); err != nil {
		return listing{}, err
	}
	return d.listHere(ctx, req)
}

func (d *Desk) listHere(ctx context.Context, req listRequest) (listing, error) {
	rows, next, err := d.find(ctx, req.Editor, req.Query, req.Limit)
	here := listing{Next: next}
	for _, r := range rows {
		here.Rows = append(here.Rows, r.Summary)
	}
	if req.Counted {
		here.Labels = d.index.labels(req.Editor)
		here.Counts = map[string]int{}
		for _, view := range views {
			here.Counts[view.Key] = d.index.count(req.Editor, query{View: view}.list(req.Editor))
		}
	}
	return here, err
}

func mergeListings(pages []listing, limit int) listing {
	all := listing{Counts: map[string]int{}, Labels: map[string]int{}}
	all.Rows, all.Next = mergeRows(pages, limit)
	for _, p := range pages {
		for view, n := range p.Counts {
			all.Counts[view] += n
		}
		for label, n := range p.Labels {
			all.Labels[label] += n
		}
	}
	return all
}

// mergeRows ends the page where the first cell stopped looking. Beyond that place the cell may have
// more, which the next page would skip.
func mergeRows(pages []listing, limit int) (rows []newsroom.Summary, next string) {
	var candidates []newsroom.Summary
	var horizon place
	for _, p := range pages {
		candidates = append(candidates, p.Rows...)
		stopped, _ := parsePlace(p.Next) // a cell's own cursor is sound
		if p.Next != "" && (next == "" || stopped.compare(horizon) < 0) {
			horizon = stopped
			next = p.Next
		}
	}
	slices.SortFunc(candidates, func(a, b newsroom.Summary) int { return placeOf(&a).compare(placeOf(&b)) })
	listed := map[lanternpost.ID]bool{} // for a moment, two cells may have one ID
	for _, s := range candidates {
		switch {
		case next != "" && placeOf(&s).compare(horizon) > 0:
			return rows, next
		case len(rows) == limit:
			return rows, placeOf(&rows[limit-1]).String()
		case !listed[s.ID]:
			listed[s.ID] = true
			rows = append(rows, s)
		}
	}
	return rows, next
}
