package desk

// A conversation is stranded if every editor to whom it is restricted has been removed. Its source would write to
// nobody. So administrators are told how many there are, and can hand them over to an editor, but are shown nothing of them.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/wick/intake"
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
		return nil, errNoNews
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
		return nil, errNoNews
	}
	for card := range cards {
		s, err := d.room.Summary(ctx, card)
		if err != nil {
			return nil, err
		}
		if s != nil && s.Filing().Editors == a {
			found = append(found, *s)
		}
		if len(found) == maxBulk {
			break
		}
	}
	return found, nil
}

// A stranding is what the page of people says of an audience whose conversations are stranded.
type stranding struct {
	Key, Names string
	Count      int
}

func audienceOf(editors []string) audience {
	return (&newsroom.Summary{Editors: editors}).Filing().Editors
}

func keyOf(a audience) string { return strings.Join(slices.Collect(a.All()), ",") }

func (r roster) strandings(audiences map[audience]int) (all []stranding) {
	for _, a := range slices.Sorted(maps.Keys(audiences)) {
		if r.strands(a) {
			all = append(all, stranding{keyOf(a), strings.Join(namesOf(slices.Collect(a.All())), ", "), audiences[a]})
		}
	}
	return all
}

// reassign restricts the stranded conversations of an audience to one editor instead.
func (d *Desk) reassign(v *visit, key, heir string) (*tally, error) {
	heirs, err := d.chosen(v, heir)
	if err != nil {
		return nil, err
	}
	former := strings.Split(key, ",")
	cells, silent := fanout.Gather(v.ctx, d.cells, d.cells.All(), strandedMethod, audienceOf(former), patience/2)
	if len(silent) > 0 {
		return nil, silent
	}
	var picks []pick
	for _, s := range slices.Concat(cells...) {
		picks = append(picks, pickOf(s))
	}
	picks = picks[:min(len(picks), maxBulk)]
	if err := d.record(v, "handed over from removed editors", nameOf(heir), idsOf(picks)...); err != nil {
		return nil, err
	}
	return v.onEach(picks, func(ctx context.Context, p pick) error {
		return d.room.Change(newsroom.As(ctx, former[0]), p.ID, newsroom.Change{Editors: &heirs})
	})
}
