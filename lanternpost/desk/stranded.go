package desk

// A conversation is stranded if every editor to whom it is restricted has been removed. Its source would write to
// nobody. So administrators are told how many there are, and can hand them over to an editor, but are shown nothing of them.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
)

// strandedCount is their key among a listing's counts.
const strandedCount = "stranded"

// An audience is the editors to whom some conversations are restricted.
type audience = newsroom.Names

var (
	audiencesMethod = intake.Method[fanout.None, map[audience]int]("desk.audiences/1")
	strandedMethod  = intake.Method[audience, []newsroom.Summary]("desk.stranded/1")
)

func (r roster) strands(a audience) bool {
	return a != "" && !slices.ContainsFunc(slices.Collect(a.All()), r.has)
}

// audiences counts the restricted conversations of each audience, in the cells that answer.
func (d *Desk) audiences(ctx context.Context) (map[audience]int, fanout.Silence) {
	cells, silent := fanout.Gather(ctx, d.cells, d.cells.All(), audiencesMethod, fanout.None{}, fanout.Patience)
	all := map[audience]int{}
	for _, cell := range cells {
		for a, count := range cell {
			all[a] += count
		}
	}
	return all, silent
}

func (d *Desk) audiencesHere(ctx context.Context, _ fanout.None) (map[audience]int, error) {
	if err := d.cells.CheckMajority(ctx); err != nil {
		return nil, err // the catalogue may be out of date
	}
	if _, whole := d.catalogue.Cards(newsroom.Top); !whole {
		return nil, screens.ErrNoNews
	}
	counts := map[audience]int{}
	for filing, count := range d.catalogue.Tally() {
		if filing.Editors != "" {
			counts[filing.Editors] += count
		}
	}
	return counts, nil
}

// strandedHere returns this cell's conversations of an audience, if its own roster agrees that they are stranded.
func (d *Desk) strandedHere(ctx context.Context, a audience) (found []newsroom.Summary, err error) {
	r, err := d.roster(ctx)
	if err != nil || !r.strands(a) {
		return nil, err
	}
	cards, whole := d.catalogue.Filed(newsroom.Top, func(f newsroom.Filing) bool { return f.Editors == a })
	if !whole {
		return nil, screens.ErrNoNews
	}
	for card := range cards {
		s, err := d.room.Summary(ctx, card)
		if err != nil {
			return nil, err
		}
		if s != nil && s.Filing().Editors == a {
			found = append(found, *s)
		}
		if len(found) == screens.MaxBulk {
			break
		}
	}
	return found, nil
}

func audienceOf(editors []string) audience {
	return (&newsroom.Summary{Editors: editors}).Filing().Editors
}

func keyOf(a audience) string { return strings.Join(slices.Collect(a.All()), ",") }

func (r roster) strandings(audiences map[audience]int) (all []screens.Stranding) {
	for _, a := range slices.Sorted(maps.Keys(audiences)) {
		if r.strands(a) {
			all = append(all, screens.Stranding{Key: keyOf(a), Names: strings.Join(screens.NamesOf(slices.Collect(a.All())), ", "), Count: audiences[a]})
		}
	}
	return all
}

// reassign restricts the stranded conversations of an audience to one editor instead.
func (d *Desk) reassign(v *visit, h screens.HandOver) (t screens.Tally, err error) {
	heirs, err := d.chosen(v, h.Heir)
	if err != nil {
		return t, err
	}
	former := strings.Split(h.Key, ",")
	cells, silent := fanout.Gather(v.ctx, d.cells, d.cells.All(), strandedMethod, audienceOf(former), screens.Patience/2)
	if len(silent) > 0 {
		return t, silent
	}
	var picks []screens.Pick
	for _, s := range slices.Concat(cells...) {
		picks = append(picks, screens.PickOf(s))
	}
	picks = picks[:min(len(picks), screens.MaxBulk)]
	if err := d.record(v, "handed over from removed editors", screens.NameOf(h.Heir), idsOf(picks)...); err != nil {
		return t, err
	}
	return v.onEach(picks, func(ctx context.Context, p screens.Pick) error {
		return d.room.Change(newsroom.As(ctx, former[0]), p.ID, newsroom.Change{Editors: &heirs})
	})
}
