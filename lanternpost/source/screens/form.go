package screens

import (
	"cmp"
	"errors"
	"net/url"
	"slices"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

// A Form is what came with the press of a button. All the buttons of a screen share one,
// so that none loses what was typed, ticked or chosen.
type Form struct {
	url.Values
	// Documents are the files that were chosen. The screens close them.
	Documents []*source.Document
	// Err says why the form, or one of its files, could not be read. Nothing of it is then sent.
	Err error

	tooLarge []string // the names of files that were left out
	hidden   []string // and of those in chosen folders
	size     int64
}

// Wants reports whether a chosen file is to be opened and attached. Its path begins with the chosen folder, if there is one.
func (f *Form) Wants(path string) bool {
	hidden := source.Hidden(path)
	if hidden != "" && !slices.Contains(f.hidden, hidden) {
		f.hidden = append(f.hidden, hidden)
	}
	return hidden == "" && f.Err == nil
}

// Attach adds the outcome of opening a chosen file. One that is too large does not keep the others back.
func (f *Form) Attach(path string, d *source.Document, err error) {
	switch {
	case errors.Is(err, lanternpost.ErrTooLarge):
		f.tooLarge = append(f.tooLarge, path)
	case err != nil:
		f.Err = err
	default:
		d.Path = path
		f.Documents = append(f.Documents, d)
		f.size += d.Size
		f.Err = cmp.Or(f.Err, source.CheckAmount(len(f.Documents), f.size))
	}
}

// bundle makes one document of several files, or of a folder.
func (f *Form) bundle() {
	inFolder := len(f.hidden) > 0 || len(f.Documents) == 1 && f.Documents[0].Path != f.Documents[0].Name
	if f.Err != nil || len(f.Documents) < 2 && !inFolder {
		return
	}
	var whole *source.Document
	whole, f.Err = source.NewBundle(f.Documents, f.hidden)
	if f.Err == nil {
		f.Documents = []*source.Document{whole}
	}
}

func (f *Form) leftOut() error {
	if len(f.tooLarge) == 0 {
		return nil
	}
	return words.New("Left out: {files}. One conversation takes up to 16 GB of documents in all.", strings.Join(f.tooLarge, ", "))
}

// ticked returns how a box stands now. A form says nothing of one that is clear, so it lists those that it offered.
func (f *Form) ticked(box string, before bool) bool {
	return f.Has(box) || before && !slices.Contains(f.Values["offered"], box)
}

// keepTyped takes what was typed and ticked, whichever button was pressed.
func (s *Screens) keepTyped(f Form) {
	stored := s.client.Stored()
	s.change(func(st *state) {
		st.Constant = f.ticked("constant", st.Constant)
		st.NoHistory = f.ticked("no-history", st.NoHistory)
		if st.underReview(f) != nil {
			st.Review.OwnNames = f.ticked("own-names", st.Review.OwnNames)
		}
		if f.Has("address") {
			st.Address = f.Get("address")
		}
		if f.Has("team") {
			st.Team = f.Get("team")
		}
		if f.Has("text") && stored {
			st.Draft = f.Get("text")
			st.Unchosen = f.Get("file")+f.Get("folder") != "" // a button that must act at once brings only the names
		}
	})
}

var errOtherConversation = words.New("That page was of a conversation that is no longer here. Nothing was sent or done, and what you had typed in it is cleared.")

// follow drops the work of an earlier conversation, once another is open. It returns the tag of the one that the work is for.
// The same words under two codenames would show that both are one person's.
func (s *Screens) follow() (of string) {
	open := s.client.Tag()
	var old review
	st := s.change(func(st *state) {
		if open != "" && open != st.Of {
			old = st.Review
			st.work = work{Of: open}
		}
	})
	old.close()
	return st.Of
}
