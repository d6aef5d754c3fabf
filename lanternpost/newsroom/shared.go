package newsroom

// Whatever is done to tell them apart, a salvage can leave two sessions of one conversation listed under two IDs, each
// with something that the other has lost. Both stay. But a name in the archive must have one owner, or to delete either
// would destroy the other's documents and history. So the earlier gives up the names that they share.
//
// An ID must have one owner too. The earlier is only hidden, and would have the codename once the later had left it.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

const noteDisowned = "The newsroom's disk was damaged, and has left this beside another conversation of the same source. Any documents and old history that they shared are in that one only."

// A disowning takes some names from a session.
type disowning struct {
	Names []string
	// Apart says that the conversation's codename is void, or leads to the owner.
	Apart bool `json:",omitempty"`
	// Editors are those to whom the other session is restricted.
	Editors []string `json:",omitempty"`
}

// divideParts leaves each name in the archive to one conversation.
func (n *Newsroom) divideParts(ctx context.Context) (failures error) {
	first := map[string]wick.SessionID{}
	shared := map[string][]wick.SessionID{}
	note := func(name string, session wick.SessionID) {
		other, seen := first[name]
		switch {
		case name == "":
		case !seen:
			first[name] = session
		case other != session:
			shared[name] = append(shared[name], session)
		}
	}
	err := errors.Join(
		n.readTable(ctx, "document", func(r intake.Record) { note(nameOfParts(r.Value), r.Session) }),
		n.readTable(ctx, "head", func(r intake.Record) {
			h, err := decodeHead(r.Value)
			if err == nil && h.Key != (Key{}) {
				note(h.Key.Name(), r.Session)
			}
			if err == nil && h.Stage == live {
				note(h.ID.String(), r.Session)
			}
		}))
	if err != nil {
		return err
	}
	taken := map[Ref]disowning{}
	for name, sessions := range shared {
		owner, others, err := n.ownerAmong(ctx, append(sessions, first[name]))
		if err == nil {
			err = n.narrowOwner(ctx, name, owner, others) // first, since nothing ties them together afterwards
		}
		if err != nil {
			return err
		}
		for _, other := range others {
			r := Ref{other.ID, other.session}
			d := taken[r]
			d.Names = append(d.Names, name)
			d.Apart = d.Apart || owner.Void || owner.ID == r.ID
			if owner.restrictedByEditors() {
				d.Editors = owner.Editors
			}
			taken[r] = d
		}
	}
	for r, d := range taken {
		err := unlessAbsent(callDisown.tell(ctx, n, r.Session, d))
		if err == nil {
			err = n.checkPlace(ctx, r) // it may have been set apart
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// A sharer is one of the sessions that have a name in common.
type sharer struct {
	head
	session wick.SessionID
}

// uncounted reports that a head may have been made afresh, so that its session may be later than its returns say.
func (h head) uncounted() bool { return h.Returns == 0 && h.Apart && !h.Void }

// rank puts the latest session last, as far as heads tell. One that is uncounted has lost the most.
func (h head) rank() int {
	if h.uncounted() {
		return -1
	}
	return h.Returns
}

// compare goes by rank, but puts a new conversation after one that had its codename before, as the catalogue does.
func (h head) compare(other head) int {
	byRank := cmp.Compare(h.rank(), other.rank())
	if h.ID != other.ID {
		return byRank
	}
	return cmp.Or(compareOpenings(h.Opened, other.Opened), byRank)
}

func (h *head) restrictedByEditors() bool {
	return h.Restricted() && !slices.Equal(h.Editors, []string{scrapsEditor})
}

// narrowOwner holds the owner to the restriction of any other session that may be the later.
// One that has a Mark was not made afresh: it is a first session, which a rescue has set apart. Only an owner that
// is uncounted too is held to that one's, since it may have lost its own.
func (n *Newsroom) narrowOwner(ctx context.Context, name string, owner sharer, others []sharer) error {
	for _, other := range others {
		if !other.uncounted() || other.Mark != 0 && !owner.uncounted() || !other.restrictedByEditors() {
			continue
		}
		// One that another node has just set apart looks uncounted too, but has given up the name.
		names, err := n.namesOfParts(ctx, other.session, &other.head)
		if err == nil && slices.Contains(names, name) {
			err = callDisown.tell(ctx, n, owner.session, disowning{Editors: other.Editors})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ownerAmong returns the latest live session, and the live ones that are earlier or have another ID.
// Their order never changes, so that all nodes choose the same.
func (n *Newsroom) ownerAmong(ctx context.Context, sessions []wick.SessionID) (owner sharer, others []sharer, err error) {
	heads := map[wick.SessionID]head{}
	for _, session := range sessions {
		heads[session], err = n.savedHead(ctx, session)
		if err != nil {
			return owner, nil, err
		}
	}
	sessions = slices.DeleteFunc(sessions, func(session wick.SessionID) bool { return heads[session].Stage != live })
	if len(sessions) == 0 {
		return owner, nil, nil
	}
	latest := slices.MaxFunc(sessions, func(a, b wick.SessionID) int {
		return cmp.Or(heads[a].compare(heads[b]), bytes.Compare(a[:], b[:]))
	})
	owner = sharer{heads[latest], latest}
	for _, session := range sessions {
		if h := heads[session]; h.ID != owner.ID || h.compare(owner.head) < 0 {
			others = append(others, sharer{h, session})
		}
	}
	return owner, others, nil
}

func (s *step) disown(d disowning) error {
	if s.Stage != live {
		return errMoved
	}
	if len(d.Editors) > 0 {
		s.narrow(d.Editors)
		s.openPage() // for its spare
		s.dirty = true
	}
	changed := s.Key != (Key{}) && slices.Contains(d.Names, s.Key.Name())
	if changed {
		s.Key = Key{}
		s.Seals = nil
		s.Segments = nil
	}
	for _, key := range s.tx.Keys(documentTable) {
		if slices.Contains(d.Names, nameOfParts(s.tx.Get(key))) {
			s.forgetParts(key)
			changed = true
		}
	}
	note := noteDisowned
	if d.Apart && !s.Apart {
		s.ID = apartID(s.session)
		s.Apart = true
		note += noteNoLine
		changed = true
	}
	if !changed {
		return nil
	}
	s.abort(reasonLost)
	s.note(note)
	return nil
}

// narrow restricts the conversation to those of some editors whom it admits. It never admits another.
func (s *step) narrow(editors []string) {
	both := slices.DeleteFunc(slices.Clone(editors), func(editor string) bool { return !s.Admits(editor) })
	if len(both) == 0 {
		both = []string{scrapsEditor}
	}
	s.restrict(both)
	s.saveRestriction()
}

// forgetParts is shred, but leaves the parts where they are.
func (s *step) forgetParts(key string) {
	var r record
	ledger.Get(s.tx, key, &r) // it has just been read
	s.Uploads = slices.DeleteFunc(s.Uploads, func(u upload) bool { return u.Position == r.Position })
	s.Shredded++
	verdict := r.Document.Verdict
	if verdict == lanternpost.Unfinished {
		verdict = lanternpost.Damaged
	}
	r.Parts = nil
	r.Document = &lanternpost.Document{Verdict: verdict, Deleted: true}
	s.saveRecord(&r)
}
