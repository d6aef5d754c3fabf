package migrate

// A salvage with losses may bring back the copy that a return had left, whole or in scraps. Level 5 shows whatever it
// finds as a conversation of its own, and takes each to own its parts. So deleting the copy would delete the original's.

import (
	"example.org/wick"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

const noteCopy = "The newsroom's disk was damaged, and has brought back this earlier copy of another conversation. That one has its documents and its older entries. Nothing written here can reach its source."

// wasSalvaged reports that a salvage has lost something, and that no newsroom has looked into it since.
func wasSalvaged(w *rewrite.Rewrite) bool {
	for range w.Entries(salvagedKey) {
		return true
	}
	return false
}

// keepToSalvaged hides a conversation whose restriction is in doubt.
func (s *session) keepToSalvaged() {
	s.head.Editors = []string{conversation.Salvaged}
}

// divideParts leaves each name in the archive to one box: the one with the best claim among those that have it.
func divideParts(w *rewrite.Rewrite) error {
	if !wasSalvaged(w) {
		return nil
	}
	claims := map[wick.SessionID]claim{}
	users := map[string][]wick.SessionID{}
	for _, table := range []string{"head", "log", "document"} {
		for r, err := range w.Table(table) {
			if err != nil {
				return err
			}
			h, name := nameIn(r)
			if _, known := claims[r.Session]; !known { // a head comes before its spare, and a scrap has neither
				claims[r.Session] = claimOf(r.Session, &h)
			}
			if name != "" {
				users[name] = append(users[name], r.Session)
			}
		}
	}
	forfeits := map[wick.SessionID]map[string]bool{}
	for name, boxes := range users {
		owner := boxes[0]
		for _, box := range boxes {
			if claims[box].beats(claims[owner]) {
				owner = box
			}
		}
		for _, box := range boxes {
			if box != owner && forfeits[box] == nil {
				forfeits[box] = map[string]bool{}
			}
			if box != owner {
				forfeits[box][name] = true
			}
		}
	}
	for box, names := range forfeits {
		if err := w.Session(box, func(s *rewrite.Stored) error { return forfeit(&session{Stored: s, now: w.Now}, names) }); err != nil {
			return err
		}
	}
	return nil
}

// nameIn returns the head or spare that a record has, and the name in the archive that it refers to, if any.
func nameIn(r rewrite.Record) (h conversation.Head, name string) {
	stored := r.Value
	if r.Key == conversation.OpenKey {
		stored = spareIn(r.Value)
	} else if r.Key != conversation.HeadKey {
		if d, _ := conversation.DecodeDocument(r.Value); d.Parts != nil {
			name = d.Parts.Name
		}
		return h, name
	}
	h, _ = conversation.DecodeHead(stored) // likewise
	if h.Key != (conversation.Key{}) {
		name = h.Key.Name()
	}
	return h, name
}

// forfeit has a box refer to none of some names. Its documents of those show as deleted, and its folded entries as lost.
// Nothing says what its source or its editors have chosen since it was copied, so no codename leads to it, and it is hidden.
func forfeit(s *session, names map[string]bool) error {
	for _, key := range s.Keys(conversation.DocumentTable) {
		if d, _ := conversation.DecodeDocument(s.Get(key)); d.Parts != nil && names[d.Parts.Name] {
			d.Parts = nil
			d.Document = &lanternpost.Document{Verdict: d.Document.Verdict, Deleted: true}
			s.Put(key, d.Encode())
		}
	}
	stored := s.Get(conversation.HeadKey)
	if stored == nil {
		stored = spareIn(s.Get(conversation.OpenKey))
	}
	h, err := conversation.DecodeHead(stored)
	if err != nil || h.Stage == conversation.Absent { // the newsroom hides scraps itself
		return err
	}
	if names[h.Key.Name()] {
		h.Key = conversation.Key(format.NewDocumentKey())
		h.Seals = nil
		h.Segments = nil
	}
	s.head.Head = h
	s.keepToSalvaged()
	s.setApart(noteCopy)
	s.save()
	return nil
}
