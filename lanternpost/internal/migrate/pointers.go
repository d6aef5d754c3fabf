package migrate

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"example.org/wick"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

const noteApart = "This source's codename already has the conversation %s. They began again without returning to it, so nothing written here can reach them: answer there."

// A claim is what decides which of two conversations keeps a name. There are two if a source had begun
// again, and the newsroom had yet to notice.
type claim struct {
	box     wick.SessionID
	opened  int64
	returns int32
	blank   bool
}

func claimOf(box wick.SessionID, h *conversation.Head) claim {
	blank := h.Entries == 0 && h.Returns == 0 && !h.NoHistory && !h.Restricted()
	return claim{box, h.Opened.UnixNano(), int32(h.Returns), blank}
}

// beats prefers the conversation that has anything, then the one that its source has returned to more, and then the earlier.
func (c claim) beats(other claim) bool {
	if c.blank != other.blank {
		return other.blank
	}
	return cmp.Or(cmp.Compare(c.returns, other.returns), cmp.Compare(other.opened, c.opened), bytes.Compare(c.box[:], other.box[:])) > 0
}

// writePointers replaces the lines of sessions with one pointer for each name. It goes by the heads alone.
func writePointers(w *rewrite.Rewrite) error {
	claims, beaten, err := gatherClaims(w, claim.beats)
	if err != nil {
		return err
	}
	salvaged := wasSalvaged(w)
	for _, box := range beaten {
		if err := w.Session(box, func(s *rewrite.Stored) error { return yield(w, s, salvaged) }); err != nil {
			return err
		}
	}
	setPointers(w, claims)
	return nil
}

// setPointers replaces them all, under a new salt. The old one gave the cell's ratchet.
func setPointers(w *rewrite.Rewrite, claims map[lanternpost.ID]claim) {
	salt := sha256.Sum256(append([]byte("lanternpost 1 next salt "), w.Entry(conversation.SaltKey)...))
	if w.Entry(conversation.SaltKey) == nil {
		rand.Read(salt[:])
	}
	w.PutEntry(conversation.SaltKey, salt[:])
	pointers := map[string][]conversation.Pointer{}
	for name, c := range claims {
		key := conversation.PointerKey(salt[:], name)
		pointers[key] = append(pointers[key], conversation.Pointer{Name: name, Box: c.box})
	}
	for line := range w.Entries(conversation.PointerPrefix) {
		w.PutEntry(line, nil)
	}
	for key, bucket := range pointers {
		w.PutEntry(key, conversation.EncodePointers(bucket))
	}
}

// gatherClaims returns the best to each name, and the boxes of the others.
func gatherClaims(w *rewrite.Rewrite, beats func(c, other claim) bool) (best map[lanternpost.ID]claim, beaten []wick.SessionID, err error) {
	best = map[lanternpost.ID]claim{}
	for r, err := range w.Table("head") {
		var h conversation.Head
		if err == nil {
			h, err = conversation.DecodeHead(r.Value)
		}
		if err != nil {
			return nil, nil, err
		}
		for _, name := range h.Names(r.Session) {
			c := claimOf(r.Session, &h)
			other, taken := best[name]
			if taken && beats(other, c) {
				c, other = other, c
			}
			if taken {
				beaten = append(beaten, other.box)
			}
			best[name] = c
		}
	}
	return best, beaten, nil
}

// yield keeps a conversation whose name another has, as one of its own. One that is blank is deleted.
func yield(w *rewrite.Rewrite, stored *rewrite.Stored, salvaged bool) (err error) {
	s := session{Stored: stored, now: w.Now}
	s.head.Head, err = conversation.DecodeHead(s.Get(conversation.HeadKey))
	if err != nil {
		return err
	}
	if claimOf(s.ID, &s.head.Head).blank {
		dropRecords(stored)
		return nil
	}
	if salvaged { // it may be an earlier copy, from before a restriction
		s.keepToSalvaged()
	}
	s.setApart(fmt.Sprintf(noteApart, s.head.ID))
	s.save()
	return nil
}
