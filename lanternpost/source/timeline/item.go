package timeline

import (
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/words"
)

// A Tone says how a state should be shown. The words always say it too.
type Tone string

// The tones.
const (
	Good    Tone = "ok"
	Waiting Tone = "wait"
	Bad     Tone = "bad"
)

// An Item is a message or a document.
type Item struct {
	Key string // the same in every View
	// Position is that of the entry which it is, or is about. It is -1 for word of the whole conversation.
	Position int
	Mine     bool
	Notice   bool // it is no entry, but word of what the history may lack
	Time     time.Time
	DayOnly  bool   // as in [lanternpost.Entry]
	Text     string // of a message; it may hold anything but invalid UTF-8
	Caution  string // that it is not sealed, in a newsroom that seals now, or may be shown twice
	Doubted  string // of a notice: the reply that it stands for, which is to be shown only on request
	// Withheld says that it stands for an entry which cannot be read or verified, and that Text says why.
	Withheld bool
	// Flaw is set in a notice of what the newsroom has done to the order, if nothing else explains that.
	Flaw sealing.Flaw

	// Previewed says that it is shown only while the view is Coming. The history has the same message under another Key.
	Previewed bool

	File File

	Name     string // of a document, or of a file from the editors
	Size     string
	Percent  int
	Progress string // while it is under way: how much, how fast, and how long to go
	Receipt  string // the hash that the newsroom verified

	Sealed         bool // the document cannot be opened on the newsroom's servers
	Cancellable    bool // it can still go from this device, and Cancel stops it
	Dismissible    bool // it has failed, and counts as missing until it is sent again, or given to Cancel
	Cancelled      bool
	MayHaveArrived bool // it was cancelled after its last bytes may have left
	Deleted        bool // the newsroom no longer has it, so it has a name only if this computer had that

	Tone        Tone
	State       string // of the source's own, and of a reply that the newsroom has lost
	Pending     bool   // it goes by itself, in this session or the next
	Unsent      bool   // the newsroom lacks it, or may, and it goes only if the source sends it again
	Undelivered bool   // it is Unsent, and was never shown as saved
	Resendable  bool   // Resend can do that

	Bytes, Moved int64 // of a document or a file: exactly how many, and how many are at the other end
	Moving       bool  // the rest are on their way, so a program may set Percent and Progress

	content lanternpost.Hash // of a document before any sealing, if that is known here
}

// A File says what can be done with one that the editors have offered.
type File struct {
	Offered   bool // the item is one
	Fetchable bool
	Fetching  bool
	Fetched   bool
	// Slow says that it is still to come, and that fast pacing would save minutes.
	Slow bool
	// Forecast says how long fetching will take.
	Forecast string
}

// repeats reports whether item is the source's own sending of the same thing as old.
func (item Item) repeats(old Item) bool {
	var unknown lanternpost.Hash
	sameContent := item.content == old.content || item.content == unknown || old.content == unknown
	return item.Mine && !item.Cancelled && item.Name == old.Name && item.Bytes == old.Bytes && sameContent && item.Text == old.Text
}

// Fingerprint says what the Receipt is.
func (item Item) Fingerprint() *words.Phrase {
	if item.Sealed {
		return words.New("Receipt: the newsroom's copy has this SHA-256 fingerprint, the same as the sealed copy that left here. Your own file's is different.")
	}
	return words.New("Receipt: the newsroom's copy has this SHA-256 fingerprint, the same as yours.")
}

// When gives the item's local day and time, or the date alone if the newsroom has kept no more.
func (item Item) When(l *words.Language) string {
	if item.Time.IsZero() {
		return l.Say("Date unknown")
	}
	if item.DayOnly {
		return l.Day(item.Time.UTC())
	}
	return l.Moment(item.Time)
}
