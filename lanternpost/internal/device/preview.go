package device

// A long history's newest entries come ahead of it. They are kept beside the log, and change nothing else: no state, no order,
// and nothing that is sealed or acknowledged as a reply. The history brings them again, and they are dropped once that is open.

import (
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

func (d *Device) takePreview(f format.Preview) error {
	var record []byte
	if d.Census.Previews > 0 { // or else it is an earlier session's
		record = slices.Clip(d.records.Get(previewKey))
	}
	record = format.Append(record, f.Entry)
	d.Census.Previews++
	if d.Census.Previews > format.MaxPreviews || len(record) > format.MaxPreviewSize {
		return format.ErrMalformed
	}
	if d.Preview == nil {
		d.Preview = &Preview{Had: d.Entries}
	}
	d.records.Put(previewKey, record)
	return nil
}

func (d *Device) endPreview() {
	if d.Preview != nil {
		d.Preview = nil
		d.records.Put(previewKey, []byte{})
	}
}

// Previewed returns the preview's entries as they came, for [Device.Newest]. They outlast the step.
func (d *Device) Previewed() (frames []format.Entry) {
	for record := slices.Clone(d.records.Get(previewKey)); ; {
		frame, size, _ := format.Decode(record)
		e, ok := frame.(format.Entry)
		if !ok {
			return frames
		}
		frames = append(frames, e)
		record = record[size:]
	}
}

// Newest returns those of a preview's messages and replies that may be shown now, and that the device did not have before.
// Their bodies are their texts. If the newsroom seals, it takes the letter of each frame.
func (d *Device) Newest(frames []format.Entry, letters []sealing.Letter, thread *sealing.Thread, trust *sealing.Trust) (newest []format.Entry) {
	if d.Preview == nil || (d.Sealing == nil) != (trust == nil) {
		return nil
	}
	if d.Sealing == nil {
		frames = slices.DeleteFunc(slices.Clone(frames), func(f format.Entry) bool { return f.Format != format.Plain })
	} else {
		frames = d.verified(frames, letters, thread, trust)
	}
	seen := map[format.EntryID]bool{}
	joined := d.Preview.Had == 0 // a reply that follows those which the device had must leave none out
	for _, f := range frames {
		if e, listed := d.find(f.ID); listed && f.Kind == format.Reply && e.Position < d.Preview.Had {
			joined = true
		}
		if (f.Kind == format.Message || f.Kind == format.Reply && joined) && f.File == nil && !seen[f.ID] && d.isNews(f) {
			newest = append(newest, f)
		}
		seen[f.ID] = true
	}
	return newest
}

// isNews reports that the device had neither an entry nor what that was sent in place of, and that the history has not discredited it.
func (d *Device) isNews(f format.Entry) bool {
	e, listed := d.find(f.ID)
	replaced, refers := d.find(f.Refers)
	if listed && (e.Position < d.Preview.Had || !d.Verdict(e).Good()) {
		return false
	}
	return !refers || replaced.Position >= d.Preview.Had
}

// verified opens frames as the history will, but with what lies between unknown. So it keeps only what is verified, and was
// written to the source's team and under an audience that is at hand. It keeps none if any is out of order.
func (d *Device) verified(frames []format.Entry, letters []sealing.Letter, thread *sealing.Thread, trust *sealing.Trust) (good []format.Entry) {
	if len(letters) != len(frames) {
		return nil
	}
	th := thread.With(d.Sealing.Thread)
	for i, f := range frames {
		if f.Kind == format.Message && !th.Fixed { // any message of the source's shows its team
			first := thread.With(th.State)
			first.Take(trust, letters[i])
			th.Team = first.Team
			th.Fixed = first.Fixed
		}
	}
	var placed []sealing.Placed
	for i, f := range frames {
		opened := th.Take(trust, letters[i])
		ours := th.Fixed && opened.Team == th.Team
		if opened.Verdict == sealing.Verified && ours && !th.AudienceMissing() {
			f.Body = opened.Text
			good = append(good, f)
			placed = append(placed, sealing.Placed{Name: opened.Name, Parents: opened.Parents})
		}
	}
	if _, flaws := sealing.Arrange(placed); slices.Contains(flaws, sealing.Moved) || slices.Contains(flaws, sealing.Repeated) {
		return nil
	}
	return good
}
