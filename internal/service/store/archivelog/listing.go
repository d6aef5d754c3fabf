package archivelog

import (
	"cmp"
	"fmt"
	"slices"
)

// An Object is one part of a snapshot or a segment. All of this is in its name.
// The last part is stored only after the others, and stands for the whole.
type Object struct {
	Era  Era
	Keys uint64 // how many revocations came before the key that authenticates it
	Beat Beat   // the last that it holds
	From uint64 // a segment holds what followed the beat of this number; zero in a snapshot
	Time int64  // of the beat, in Unix seconds
	Draw uint64 // random, so that the parts of two tries are never mixed
	Part uint64 // from zero
	Last bool
}

// Snapshot reports whether the object is part of one.
func (o Object) Snapshot() bool { return o.From == 0 }

func (o Object) String() string { return o.stem() }

// Parts returns all the parts of which o is the last.
func (o Object) Parts() []Object {
	parts := make([]Object, o.Part+1)
	for i := range parts {
		parts[i] = o
		parts[i].Part = uint64(i)
		parts[i].Last = uint64(i) == o.Part
	}
	return parts
}

func (o Object) sameChain(p Object) bool { return o.Era == p.Era && o.Keys == p.Keys }

// comparePlace puts keys above beats, so that whoever stole a revoked key cannot write the log's head.
func (o Object) comparePlace(p Object) int {
	return cmp.Or(o.Era.compare(p.Era), cmp.Compare(o.Keys, p.Keys), cmp.Compare(o.Beat.Number, p.Beat.Number))
}

func (o Object) compare(p Object) int {
	return cmp.Or(o.comparePlace(p), cmp.Compare(o.Beat.Run, p.Beat.Run), cmp.Compare(o.From, p.From),
		cmp.Compare(o.Draw, p.Draw), cmp.Compare(o.Part, p.Part))
}

// A Listing is what an archive holds: see [Keys.Listing].
type Listing struct {
	Claims  []Era
	Objects []Object
	Forged  []string // names of the log's form that no known key made
}

func merge(listings []Listing) (all Listing) {
	for _, l := range listings {
		all.Claims = append(all.Claims, l.Claims...)
		all.Objects = append(all.Objects, l.Objects...)
		all.Forged = append(all.Forged, l.Forged...)
	}
	return all
}

func (l Listing) latestClaim() (latest Era) {
	for _, era := range l.Claims {
		if era.compare(latest) > 0 {
			latest = era
		}
	}
	return latest
}

func (l Listing) claims(era Era) bool { return era == Era{} || slices.Contains(l.Claims, era) }

// ends returns the last parts, in order. Other parts may be of something that was never finished, and prove nothing.
func (l Listing) ends() []Object {
	ends := slices.DeleteFunc(slices.Clone(l.Objects), func(o Object) bool { return !o.Last })
	slices.SortFunc(ends, Object.compare)
	return ends
}

// last returns the latest thing that was finished, or the zero Object.
func (l Listing) last() Object {
	ends := l.ends()
	if len(ends) == 0 {
		return Object{}
	}
	return ends[len(ends)-1]
}

// newest returns those of the ends that are of an era, and under the newest keys that it has used.
func newest(ends []Object, era Era) []Object {
	for _, last := range slices.Backward(ends) {
		if last.Era == era {
			return slices.DeleteFunc(ends, func(o Object) bool { return !o.sameChain(last) })
		}
	}
	return nil
}

// whole returns, in order, the last part of everything that has all its parts among the usable objects.
func (l Listing) whole(usable func(Object) bool) (ends []Object) {
	parts := slices.DeleteFunc(slices.Clone(l.Objects), func(o Object) bool { return !usable(o) })
	slices.SortFunc(parts, Object.compare)
	parts = slices.Compact(parts)
	for i, o := range parts {
		if o.Last && o.Part <= uint64(i) && slices.Equal(parts[i-int(o.Part):i+1], o.Parts()) {
			ends = append(ends, o)
		}
	}
	return ends
}

// chain returns the newest snapshot, and the segments that lead furthest from it.
func chain(whole []Object) []Object {
	for _, o := range slices.Backward(whole) {
		if o.Snapshot() {
			return follow(whole, o)
		}
	}
	return nil
}

// follow returns start, and the segments that lead furthest from it. A segment may begin before the beat that has been
// reached, as when two leaders overlap: a change sets or deletes its key outright, so it does no harm to repeat it.
func follow(whole []Object, start Object) []Object {
	// Only a segment that begins before all that sort later can be the one that leads furthest.
	var useful []Object
	for _, o := range slices.Backward(whole) {
		if !o.Snapshot() && (len(useful) == 0 || o.From < useful[len(useful)-1].From) {
			useful = append(useful, o)
		}
	}
	links := []Object{start}
	for i, o := range slices.Backward(useful) {
		reached := reach(links)
		furthest := i == 0 || useful[i-1].From > reached
		if furthest && o.From <= reached && reached < o.Beat.Number {
			links = append(links, o)
		}
	}
	return links
}

// reach returns the number of the beat at which a chain ends, or zero.
func reach(links []Object) uint64 {
	if len(links) == 0 {
		return 0
	}
	return links[len(links)-1].Beat.Number
}

func gapBefore(head Object, links []Object) error {
	if len(links) == 0 {
		return fmt.Errorf("%w: no whole snapshot leads to %v", ErrMissing, head)
	}
	return fmt.Errorf("%w: nothing whole follows %v, though the log goes on to %v", ErrMissing, links[len(links)-1], head)
}

// Whole returns every part of all that is listed whole.
func (l Listing) Whole() (parts []Object) {
	for _, last := range l.whole(func(Object) bool { return true }) {
		parts = append(parts, last.Parts()...)
	}
	return parts
}
