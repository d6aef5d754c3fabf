package desk

// A conversation is stranded if it admits no editor who could read it. Its source would write to nobody. So
// administrators are told how many there are, and can hand them over to an editor, but are shown nothing of them.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/newsroom"
)

// strandedCount is their key among a listing's counts.
const strandedCount = "stranded"

// An audience is who may see some conversations: the editors to whom they are restricted, and their teams. An example is "ana,ben/3".
type audience string

var (
	audiencesMethod = intake.Method[fanout.None, map[audience]int]("desk.audiences/2")
	strandedMethod  = intake.Method[audience, []newsroom.Summary]("desk.stranded/2")
)

// audienceOf is empty for a conversation that is open to all editors.
func audienceOf(f newsroom.Filing) audience {
	a := strings.Join(slices.Collect(f.Editors.All()), ",")
	if teams := f.Teams.Numbers(); !slices.Contains(teams, readers.AllEditors) {
		for _, team := range teams {
			a += fmt.Sprint("/", team)
		}
	}
	return audience(a)
}

// summary returns that of a conversation with this audience.
func (a audience) summary() (s newsroom.Summary) {
	parts := strings.Split(string(a), "/")
	s.Editors = strings.FieldsFunc(parts[0], func(r rune) bool { return r == ',' })
	for _, part := range parts[1:] {
		team, _ := strconv.ParseUint(part, 10, 16) // no conversation has an audience that is malformed
		s.Teams = append(s.Teams, uint16(team))
	}
	return s
}

// String says whose the conversations were.
func (a audience) String() string {
	s := a.summary()
	names := screens.NamesOf(s.Editors)
	for _, team := range s.Teams {
		names = append(names, fmt.Sprint("team ", team))
	}
	return strings.Join(names, ", ")
}

// readersOf returns the editors whom a conversation admits, but for those who have no key to it.
func (r roster) readersOf(s newsroom.Summary) (ids []string) {
	for _, a := range r {
		if a.held() && !a.keyless && s.OpenTo(a.ID(), a.teams) {
			ids = append(ids, a.ID())
		}
	}
	slices.Sort(ids)
	return ids
}

func (r roster) strands(a audience) bool { return a != "" && len(r.readersOf(a.summary())) == 0 }

// heirs returns who may take over from an audience. The source's choice of team holds while that has a member.
func (r roster) heirs(a audience) []string {
	if members := r.readersOf(newsroom.Summary{Teams: a.summary().Teams}); len(members) > 0 {
		return members
	}
	return r.readersOf(newsroom.Summary{})
}

// audiences counts the conversations of each audience, in the cells that answer.
func (d *Desk) audiences(ctx context.Context) (map[audience]int, fanout.Silence) {
	cells, silent := fanout.Gather(ctx, d.cells, d.cells.Listed(), audiencesMethod, fanout.None{}, fanout.Patience)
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
		counts[audienceOf(filing)] += count
	}
	return counts, nil
}

// strandedHere returns this cell's conversations of an audience, if its own roster agrees that they are stranded.
func (d *Desk) strandedHere(ctx context.Context, a audience) (found []newsroom.Summary, err error) {
	r, err := d.roster(ctx)
	if err != nil || !r.strands(a) {
		return nil, err
	}
	cards, whole := d.catalogue.Filed(newsroom.Top, func(f newsroom.Filing) bool { return audienceOf(f) == a })
	if !whole {
		return nil, screens.ErrNoNews
	}
	for card := range cards {
		s, err := d.room.Summary(ctx, card)
		if err != nil {
			return nil, err
		}
		if s != nil && audienceOf(s.Filing()) == a {
			found = append(found, *s)
		}
		if len(found) == screens.MaxBulk {
			break
		}
	}
	return found, nil
}

func (r roster) strandings(audiences map[audience]int) (all []screens.Stranding) {
	for _, a := range slices.Sorted(maps.Keys(audiences)) {
		if r.strands(a) {
			all = append(all, screens.Stranding{Key: string(a), Names: a.String(), Count: audiences[a], Heirs: r.heirs(a)})
		}
	}
	return all
}

// reassign restricts the stranded conversations of an audience to one editor instead.
func (d *Desk) reassign(v *visit, h screens.HandOver) (t screens.Tally, err error) {
	r, err := d.roster(v.ctx)
	switch {
	case err != nil:
		return t, err
	case !r.has(h.Heir):
		return t, errNoEditor
	case !slices.Contains(r.heirs(audience(h.Key)), h.Heir):
		return t, screens.BadInput("That editor has no key in the team that the source chose. Choose one of its members.")
	}
	cells, silent := fanout.Gather(v.ctx, d.cells, d.cells.Listed(), strandedMethod, audience(h.Key), screens.Patience/2)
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
	err = d.confirmed(v, func() (err error) {
		t, err = v.onEach(picks, func(ctx context.Context, p screens.Pick) error { return d.room.HandOver(ctx, p.ID, p.Version, h.Heir) })
		return err
	})
	if err == errUnconfirmed || err == nil && d.room.Archived(v.ctx) != nil { // a repeat finds none of what it handed over before
		err = unconfirmedAfter("Handed over: %d of %d.", t.Done, len(picks))
	}
	return t, err
}
