// Package filing is what editors are shown of a conversation in a list, and what they can ask of it. Package newsroom
// has the same types under its own name, and is the one to import.
package filing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/lanternpost/tipline"
)

// A Summary is what an inbox shows of a conversation.
type Summary struct {
	// ID is random, and no other conversation ever has it. But one from before the spool's level 5 goes by
	// its codename's lookup key, for as long as that leads to it.
	ID     tipline.ID
	Opened time.Time
	// Active is when either side last added to it.
	Active time.Time
	// Entries is the length of its history, and Count the number of each kind.
	Entries int
	Count   [tipline.Note + 1]int
	// Unshown counts the entries of the kinds Audience and Share, which have positions too.
	Unshown int `json:",omitempty"`
	// Filed is about how many bytes of the spool the source's messages take.
	Filed int64 `json:",omitempty"`
	// Arrived counts the source's messages and documents, and Read how many of them each editor has seen.
	Arrived int            `json:",omitempty"`
	Read    map[string]int `json:",omitempty"`
	// ReadTo has, for each editor, a position before which nothing is unread: see [Summary.FirstUnread].
	ReadTo map[string]int `json:",omitempty"`
	// Editors are the only ones who may see it. If there are none, all may.
	Editors []string `json:",omitempty"`
	// Seen says that an editor has looked at least once, even if it was then marked unread.
	Seen bool `json:",omitempty"`
	// Preview is the start of the last message, or the last document's name, and Last is its kind.
	Preview  []byte       `json:",omitempty"`
	Last     tipline.Kind `json:",omitempty"`
	Labels   []string     `json:",omitempty"`
	Assignee string       `json:",omitempty"`
	// Spam also declines the source's further documents.
	Spam bool `json:",omitempty"`
	// Aside says that it was cleared away with a flood, unseen. It is in no other list until it is brought back.
	Aside bool `json:",omitempty"`
	// Refiled says that an editor has asked to take off or replace a label, an assignee or a mark: see [Change.MayUndo].
	Refiled bool `json:",omitempty"`
	// Guessed says that some of its dates are a guess, which no majority of the authorities bore out.
	Guessed bool `json:",omitempty"`
	// Returns counts the times that the source has come back by codename.
	Returns int `json:",omitempty"`
	// Apart says that no codename leads to it. It has a note from Lanternpost that says why.
	Apart bool `json:",omitempty"`
	// Void says that the source has voided its codename, so nothing can reach it. It is then also Apart.
	Void bool `json:",omitempty"`
	// NoHistory says that a return brings the source only the replies that it has not saved.
	NoHistory bool `json:",omitempty"`
	// Over says that it has no open session. Messages then wait for a return.
	Over bool `json:",omitempty"`
	// Mark is random, and Changed is when an editor last filed it. Together they are its [Version].
	Mark    int64     `json:",omitempty"`
	Changed time.Time `json:",omitzero"`
	// Restored is when it last came back from a backup or a damaged disk, with RestoredAt entries.
	// Whatever either side had added after those is lost.
	Restored   time.Time `json:",omitzero"`
	RestoredAt int       `json:",omitempty"`

	// Keyed says that the source has sent something sealed.
	Keyed bool `json:",omitempty"`
	// Introduction is kept until the source has sent a sealed message.
	Introduction Introduction `json:",omitzero"`
	// Teams are those that the source's entries were sealed to, or that it was handed over to. Only their members may
	// see the conversation. That is no restriction: see [Summary.OpenTo].
	Teams []uint16 `json:",omitempty"`
}

// An Introduction is the sealed entry by which editors learn the key of a source that has yet to write.
type Introduction struct {
	ID   tipline.EntryID
	Body []byte
}

// Restricted reports that only some editors may see the conversation.
func (s *Summary) Restricted() bool { return len(s.Editors) > 0 }

// Admits reports whether no restriction keeps an editor out. [Summary.OpenTo] also goes by the conversation's team.
func (s *Summary) Admits(editor string) bool {
	return !s.Restricted() || slices.Contains(s.Editors, editor)
}

// Unread counts what the source has sent since an editor last looked.
func (s *Summary) Unread(editor string) int { return s.Arrived - s.Read[editor] }

// FirstUnread returns a position before which an editor has nothing to read.
func (s *Summary) FirstUnread(editor string) int { return max(s.ReadTo[editor], s.Read[editor]) }

// Answered reports that an editor has written to the source, and has not since marked it as spam.
// Until then the source is a stranger, who could be anyone's program.
func (s *Summary) Answered() bool { return s.Count[tipline.FromEditor] > 0 && !s.Spam }

// TakenUp reports that an editor has read, labelled, assigned, restricted or written in the conversation.
func (s *Summary) TakenUp() bool {
	return s.Seen || s.written() || len(s.Labels) > 0 || s.Assignee != "" || s.Restricted()
}

// written passes over the note on a conversation that is set apart, which any source can bring about.
func (s *Summary) written() bool {
	written := s.Count[tipline.FromEditor] + s.Count[tipline.Note]
	if s.Apart {
		written--
	}
	return written > 0
}

// A Version names how a conversation was filed at one time. What either side writes does not change it, nor does reading.
type Version struct {
	Mark    int64
	Changed int64 // in nanoseconds, or zero
}

// Version returns the conversation's. One that has no Mark goes by when it began.
func (s *Summary) Version() Version {
	v := Version{Mark: cmp.Or(s.Mark, s.Opened.UnixNano())}
	if !s.Changed.IsZero() {
		v.Changed = s.Changed.UnixNano()
	}
	return v
}

func (v Version) String() string { return fmt.Sprintf("%x-%x", v.Mark, v.Changed) }

// ParseVersion reads what String gave.
func ParseVersion(text string) (v Version, err error) {
	fmt.Sscanf(text, "%x-%x", &v.Mark, &v.Changed) // what it cannot read then differs
	if v.Mark == 0 || v.String() != text {
		return Version{}, errors.New("that is no version of a conversation")
	}
	return v, nil
}
