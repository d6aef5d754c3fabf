package rewrite

// Up to level 6, a salvage could lose any key, or bring back its earlier value. Package intake counts on what this restores:
//   - a session and its box are linked both ways, or not at all;
//   - one that has any key of its own, or a link, is in no vault;
//   - one that has records has a state, a tomb or a session that is attached to it.

import (
	"bytes"
	"encoding/hex"

	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/store"
)

func settleSalvaged(w *Rewrite) error {
	ids, err := w.keyedSessions()
	if err != nil {
		return err
	}
	for _, id := range append(ids, w.settleLinks()...) {
		s := &Stored{ID: id, keyed: w.Spool, changed: map[string][]byte{}}
		tomb, err := w.unpack(s)
		if err != nil {
			return err
		}
		w.Spool.apply(s.asKeys()...)
		served := w.Spool.Page(statePrefix(id), "", 1) != nil || w.Spool.Get(holderKey(id)).Value != nil
		if tomb == nil && !served && w.Spool.Get(tombKey(id)).Value == nil {
			tomb = []byte{byte(session.LostState)}
		}
		if tomb != nil {
			w.Spool.Put(store.Entry{Key: tombKey(id), Value: tomb})
		}
	}
	return nil
}

// settleLinks keeps those of which both halves agree, and returns their boxes.
func (w *Rewrite) settleLinks() (boxes []ID) {
	for _, spaces := range [][2]string{{boxSpace, holderSpace}, {holderSpace, boxSpace}} {
		for e := range w.Spool.Scan(spaces[0]) {
			own, _ := hex.DecodeString(e.Key[len(spaces[0]):]) // one that is no ID agrees with nothing
			back := w.Spool.Get(spaces[1] + hex.EncodeToString(e.Value)).Value
			if len(own) != len(ID{}) || !bytes.Equal(back, own) {
				w.Spool.Delete(e.Key)
			} else if spaces[0] == holderSpace {
				boxes = append(boxes, ID(own))
			}
		}
	}
	return boxes
}
