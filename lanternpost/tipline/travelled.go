package tipline

import "example.org/wick/lanternpost/sealing"

var sealedKinds = map[Kind]sealing.Kind{
	FromSource: sealing.KindMessage, FromEditor: sealing.KindReply, Upload: sealing.KindDocument,
	Note: sealing.KindNote, Audience: sealing.KindAudience, Share: sealing.KindShare,
}

// Sealed returns the kind as it is signed, or zero for one that only stands in for an entry.
func (k Kind) Sealed() sealing.Kind { return sealedKinds[k] }

// Travelled returns an entry of the newsroom's as its writer sent it, if the desk is honest.
func (e Entry) Travelled() sealing.Entry {
	sent := sealing.Entry{ID: sealing.EntryID(e.EntryID), Kind: e.Kind.Sealed(), Format: sealing.BodyFormat(e.Format), Refers: sealing.EntryID(e.Refers), Body: e.Text}
	if d := e.Document; d != nil && (e.Kind == Upload || e.Kind == FromEditor) {
		sent.File = &sealing.File{Size: d.Size, Hash: d.Hash, Sealed: d.Sealed}
		if e.Format == Plain {
			sent.Body = []byte(d.Name)
		}
	}
	return sent
}
