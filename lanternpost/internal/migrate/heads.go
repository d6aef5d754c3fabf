package migrate

import (
	"encoding/json"
	"math"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/wire"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// A stage is where a session stood with its conversation.
type stage uint8

const (
	absent     stage = iota // there is no head
	mute                    // the source had not said hello
	joining                 // it had, and was claiming its codename, or copying its history from the session before
	live                    // it carried the conversation
	frozen                  // it had stopped, for a return to copy
	deleting                // its records and documents were being removed
	turnedAway              // it had tried to return, and its cell had no conversation for it
)

// A head is one of before level 5. What still means the same is in the fields that it has now.
type head struct {
	conversation.Head
	Taken int64 // the chat's bytes that had been filed
	Stage stage
	// Return says that the session began as one. Tidy is then the session that it copied, until that was removed.
	Return bool
	Tidy   wick.SessionID
	// Voiding says that the source had voided its codename, which still led to the conversation.
	Voiding bool
}

// holding reports that the session had a conversation's whole log. A beginning filed its first words at once.
func (h *head) holding() bool {
	return h.Stage == live || h.Stage == frozen || h.Stage == joining && !h.Return
}

// decodeHead returns a head at the stage absent if nothing is stored.
func decodeHead(level int, stored []byte) (h head, err error) {
	switch {
	case stored == nil:
	case level == 1:
		err = json.Unmarshal(stored, &h)
	default:
		r := reader{wire.NewReader(stored)}
		r.summary(&h.Summary)
		r.head(&h, level)
		r.Require(!r.More())
		err = r.Err()
	}
	return h, err
}

type reader struct{ *wire.Reader }

func (r reader) summary(s *conversation.Summary) {
	r.array(s.ID[:])
	r.times(&s.Opened, &s.Active)
	numbers(r, &s.Entries, &s.Arrived, &s.Returns)
	numbers(r, &s.Count[lanternpost.FromSource], &s.Count[lanternpost.FromEditor], &s.Count[lanternpost.Upload], &s.Count[lanternpost.Note])
	numbers(r, &s.Filed)
	numbers(r, &s.Last)
	r.Flags(&s.Over, &s.Seen, &s.Spam, &s.Apart, &s.Void, &s.NoHistory)
	s.Preview = r.Blob()
	s.Read = map[string]int{}
	for _, editor := range r.texts() {
		s.Read[editor] = int(r.Uint())
	}
	s.Editors = r.texts()
	s.Labels = r.texts()
	s.Assignee = string(r.Blob())
}

// head reads the rest, of level 2, 3 or 4. A spool of level 4 may have heads of level 3.
func (r reader) head(h *head, level int) {
	var passed int64
	var passedTime time.Time
	var passedID wick.SessionID
	numbers(r, &h.Stage)
	numbers(r, &passed) // what the history had left out
	r.Flags(&h.Return, &h.Voiding, &h.Owed)
	r.times(&h.Sharp, &h.Stamped)
	if level > 2 {
		r.times(&passedTime) // when the session was accepted
	}
	r.times(&h.Returned)
	r.array(h.Clock[:])
	r.array(h.Tidy[:])
	r.array(h.Key[:])
	numbers(r, &h.Chat)
	numbers(r, &h.Blurred, new(int), &h.Replay, &h.Replayed, &h.Unfolded, &h.Shredded, &h.Out.Next, &h.Out.Saved)
	numbers(r, &h.Weight[0], &h.Weight[1], &h.Stored, &h.Welcome)
	if level > 2 {
		numbers(r, &h.Era)
		numbers(r, &passed, &h.Taken, &passed)
	}
	h.Out.Flight = list(r, func(end *int64) { numbers(r, end) })
	h.Recent = r.Blob()
	h.Segments = list(r, func(s *conversation.Segment) {
		numbers(r, &s.End)
		numbers(r, &s.Sum)
	})
	if level > 2 {
		h.Seals = list(r, func(s *conversation.Seal) {
			numbers(r, &s.From, &s.Revocations)
			r.array(s.Key[:])
		})
		list(r, func(*struct{}) { // the earlier sessions that may have had a reply
			r.array(passedID[:])
			numbers(r, &passed, &passed)
		})
	}
	h.Uploads = list(r, func(u *conversation.Upload) {
		numbers(r, &u.Stream)
		numbers(r, &u.Position, &u.Cuts)
		if level > 2 {
			numbers(r, &u.Revocations)
		}
		numbers(r, &u.Size, &u.Left)
		r.Flags(&u.Archived)
	})
	if level > 3 && r.More() {
		numbers(r, &h.Mark)
		r.times(&h.Changed)
	}
}

func numbers[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](r reader, fields ...*T) {
	for _, f := range fields {
		*f = T(r.Max(math.MaxInt64))
	}
}

func list[T any](r reader, each func(*T)) (items []T) {
	for count := r.Uint(); count > 0 && r.Err() == nil; count-- {
		var item T
		each(&item)
		items = append(items, item)
	}
	return items
}

func (r reader) texts() []string { return list(r, func(text *string) { *text = string(r.Blob()) }) }

func (r reader) array(f []byte) { copy(f, r.Blob()) }

func (r reader) times(fields ...*time.Time) {
	for _, f := range fields {
		if nanos := r.Max(math.MaxInt64); nanos != 0 {
			*f = time.Unix(0, int64(nanos)).UTC()
		}
	}
}
