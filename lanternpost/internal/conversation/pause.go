package conversation

// An upload belongs to its conversation. When its session ends it is paused, with every byte that was acknowledged, and a
// later session offers it again from there.

import (
	"slices"

	"example.org/wick/lanternpost/tipline"
)

// pause turns what the ith upload has on its stream into records, in as many steps as that takes, and then lets the stream go.
func (s *Step) pause(i int) error {
	if err := s.renewKey(&s.Uploads[i]); err != nil {
		return err
	}
	u := s.Uploads[i]
	d, err := s.document(u.Position)
	if err != nil {
		return err
	}
	if arrived := held(s.tx, u.Stream); arrived > 0 {
		d.cutAt(d.Document.Saved + arrived)
		s.saveDocument(&d)
		if !u.Archived || arrived >= int64(d.ArchivedSize(d.Document.Saved)) {
			return s.spoolAndPause(i)
		}
	}
	s.Uploads = slices.Delete(s.Uploads, i, i+1)
	d.Parts.Revocations = u.Revocations
	s.reckon(&d, func() { d.Document.Paused = true })
	s.rewind(&d)
	s.saveDocument(&d)
	return nil
}

func (s *Step) spoolAndPause(i int) error {
	left := s.Uploads[i].Left
	if err := s.spool(i); err != nil || s.Uploads[i].Left == left { // this step has done all that it may
		return err
	}
	return s.pause(i)
}

// cutAt has one of the archive's parts end at an offset. A document that has too many cuts gets none, and its last bytes come again.
func (d *Document) cutAt(offset int64) {
	if d.Parts.Archived && len(d.Parts.Cuts) < maxCuts && !slices.Contains(d.Parts.Cuts, offset) {
		d.Parts.Cuts = append(d.Parts.Cuts, offset)
	}
}

// rewind has a paused document begin again if its parts are from before a stale restore. They may have been deleted since, and
// its receipt would then be false. They keep their name and keys, since a later backup may need them.
func (s *Step) rewind(d *Document) {
	if d.Parts.Era == s.Era || s.world.Restored.IsZero() && d.Parts.Era == 0 {
		return
	}
	s.reckon(d, func() { d.Document.Saved = 0 })
	d.Parts.Hashing = nil
	for i := range d.Parts.Earlier {
		d.Parts.Earlier[i].Before = 0
	}
}

// reckon makes a change to a document, and brings what the conversation stores up to date.
func (s *Step) reckon(d *Document, change func()) {
	s.Stored = max(s.Stored-d.stored(), 0) // a head that was made again may not count it
	change()
	s.Stored += d.stored()
	s.dirty = true
}

// stored returns what a document counts towards maxStored. Only one that is arriving has room kept for the rest.
func (d *Document) stored() int64 {
	if d.Document.Verdict == tipline.Unfinished && !d.Document.Paused {
		return max(d.Document.Size, minStored)
	}
	return max(d.Document.Saved, minStored)
}

// partial reports that the newsroom keeps the beginning of a document, which is not arriving now.
func (d *Document) partial() bool {
	cut := d.Document.Verdict == tipline.Damaged || d.Document.Verdict == tipline.Declined && d.Document.Saved > 0
	return d.Parts != nil && (cut || d.Document.Paused)
}
