package conversation

// A long history takes minutes to reach its source, oldest first. So its newest messages and replies go ahead of it, to be shown
// meanwhile. The history has them too, and so nothing rests on a preview: it may be short, or be left out.

import (
	"iter"
	"slices"

	"example.org/wick/lanternpost/internal/format"
)

const (
	// A preview is drawn from the last previewEntries, newest first, until it has previewBytes. That is a few packets.
	previewEntries = format.MaxPreviews - format.KeptAudiences
	previewBytes   = 6 << 10
)

// PreviewFrom returns the first position that a preview may have.
func (h *Head) PreviewFrom() int { return max(h.Replay-previewEntries, 0) }

// SendPreview writes the preview, if that is owed. It takes the last of what is folded, unless more has been folded since.
func (s *Step) SendPreview(folded Page) {
	if end, _ := folded.Measure(); !s.PreviewOwed || end != s.Folded() {
		return
	}
	s.PreviewOwed = false
	s.dirty = true
	if s.NoHistory {
		return
	}
	var entries []format.Entry
	for _, p := range s.audiences() { // replies are judged by those
		if p.From < max(s.PreviewFrom(), folded.From) {
			entries = s.appendEntries(entries, p.RunsFrom(0), 0)
		}
	}
	entries = s.appendEntries(entries, folded.RunsFrom(s.PreviewFrom()), s.PreviewFrom())
	entries = s.appendEntries(entries, s.unfoldedFrom(s.PreviewFrom()), s.PreviewFrom())
	var frames []byte
	texts := 0 // bytes
	for _, e := range slices.Backward(entries) {
		frame := format.Encode(format.Preview{Entry: e})
		if e.Kind == format.Audience || texts < previewBytes {
			frames = append(frame, frames...)
		}
		if e.Kind != format.Audience {
			texts += len(frame)
		}
	}
	if len(frames) <= format.MaxPreviewSize {
		s.write(frames)
	}
}

// appendEntries adds the messages, replies and audience entries of some runs, from a position on. It leaves out files.
func (s *Step) appendEntries(entries []format.Entry, runs iter.Seq2[int, Run], from int) []format.Entry {
	for position, r := range runs {
		for frames := s.framesOf(position, r); len(frames) > 0 && position < s.Replay; position++ {
			frame, size, err := format.Decode(frames)
			if frame == nil || err != nil {
				break
			}
			frames = frames[size:]
			e, _ := frame.(format.Entry)
			if position >= from && e.File == nil && (e.Kind == format.Message || e.Kind == format.Reply || e.Kind == format.Audience) {
				entries = append(entries, e)
			}
		}
	}
	return entries
}
