package editor

// What no colleague can open, the safe can. The program writes a request, which is carried there, and takes the answer.
// Neither file has anything that a desk does not.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	requestFormat = "lanternpost recovery request 1"
	answerFormat  = "lanternpost recovery answer 1"
	// requestBytes of sealed entries end a request. The rest is for the next.
	requestBytes = 256 << 20
)

type request struct {
	Format string
	// Editor is who asks, and Recovery the key that the masthead names.
	Editor, Recovery sealing.Identity
	Converted        time.Time `json:",omitzero"`
	// List is as it was signed.
	List, Personnel []byte
	Wraps           []filing.Wrap
	// Dropped are team keys that only the desks' earlier personnel have. Nobody has signed for them.
	Dropped       []sealing.TeamKey `json:",omitempty"`
	Conversations []requested
}

type requested struct {
	ID      lanternpost.ID
	Entries []sealing.Entry
	// Length counts all its entries, sealed or not. That and the rest are the desk's word, as in a [filing.Summary].
	Length    *int     `json:",omitempty"`
	Keyed     bool     `json:",omitempty"`
	Teams     []uint16 `json:",omitempty"`
	NoHistory bool     `json:",omitempty"`
	// Missed is the program's word that the source could not open an audience, or that one has dropped its team. It counts only for a hand-over.
	Missed bool `json:",omitempty"`
}

type answer struct {
	Format        string
	Editor        sealing.Identity
	Wraps         []filing.Wrap
	Conversations []answered
}

type answered struct {
	ID       lanternpost.ID
	Messages []filing.Message
}

// decode reads a file into a value, whose format must then be the one wanted.
func decode(file []byte, into any, format *string, want string) error {
	if json.Unmarshal(settings.WithoutMark(file), into) != nil || *format != want {
		return fmt.Errorf("that file is not a %s, or is cut short: copy it again, and use the same release at both ends", want[:len(want)-2])
	}
	return nil
}

// Request returns a file that asks the safe for the earlier keys of this editor's teams, and for the conversations
// that the desks show this editor and that those keys would not open.
func (p *Program) Request(ctx context.Context) ([]byte, error) {
	store, err := p.exchangeKeys(ctx)
	if err != nil {
		return nil, err
	}
	k, err := p.reader(ctx)
	s := p.folder.secrets()
	switch {
	case err != nil:
		return nil, err
	case !k.current || s.Verified.Signed == nil:
		return nil, errNoPersonnel
	case !p.awaitCurrent(ctx):
		return nil, errCatchingUp
	}
	r := request{Format: requestFormat, Editor: p.me.Identity(), Recovery: k.Recovery, Converted: k.Converted, List: s.Verified.Signed, Personnel: s.Verified.Personnel}
	r.Wraps = slices.DeleteFunc(slices.Concat(s.Wraps, store.Wraps), func(w filing.Wrap) bool { return k.people[w.To].Account != "" })
	for _, earlier := range store.Personnel {
		r.Dropped = append(r.Dropped, keysBeyond(k.Personnel, earlier)...)
	}
	size := 0
	for row := range p.allRows() {
		needed := false
		asked := requested{ID: row.ID}
		if (row.Doubtful || mayOwe(row.Summary)) && !row.Spam && size < requestBytes {
			err = p.with(row.ID, func(c *conversation) error {
				asked.Missed = c.sourceMissedAudience(k) || c.teamDropped()
				needed = asked.Missed || (row.Doubtful || row.Restricted()) && c.needsSafe(k, p.me.Identity())
				return nil
			})
		}
		if needed && err == nil {
			err = p.sealedHistory(ctx, &asked)
			r.Conversations = append(r.Conversations, asked)
		}
		if err != nil {
			return nil, err
		}
		for _, e := range asked.Entries {
			size += len(e.Body)
		}
	}
	return encoded(r), nil
}

// needsSafe reports that an editor cannot write here, or cannot open an entry even with every key of their teams.
func (c *conversation) needsSafe(k *keyring, me sealing.Identity) bool {
	keyless := c.thread.Restricted() && c.row.Keyed && c.thread.Source == sealing.Identity{}
	if !c.thread.Admits(&k.Trust, me) || keyless || c.handOverLapsed(k) || c.row.Restricted() && !c.thread.Restricted() {
		return true
	}
	return slices.ContainsFunc(c.items, func(it item) bool {
		return it.Verdict == sealing.NoKey && it.Kind != lanternpost.Share && !sealedToTeamOf(&k.Trust, me, it.Recipients)
	})
}

// handOverLapsed reports that a recovery key which has been replaced took the conversation from an editor who could read it again,
// and that nothing of the source's that a return brings back bears that out. A device that has yet to hear of it would not believe it.
func (c *conversation) handOverLapsed(k *keyring) bool {
	var before, handOver *item
	for i := range c.items {
		it := &c.items[i]
		_, byEditor := k.people[it.Signer]
		switch {
		case it.Verdict != sealing.Verified:
		case it.Kind != lanternpost.Audience:
			if handOver != nil && it.Signer == (sealing.Fingerprint{}) && it.Serial >= handOver.Serial && !c.row.NoHistory {
				handOver = nil
			}
		case it.Signer == k.Recovery.Fingerprint():
			before = it
			handOver = nil
		case !byEditor && before != nil && before.namesMember(k.List):
			before = it
			handOver = it
		default:
			before = it
		}
	}
	return handOver != nil
}

// namesMember reports that an audience entry has a key which is in its team now.
func (it *item) namesMember(list *sealing.List) bool {
	return slices.ContainsFunc(sealing.ParseAudience(it.Text), func(editor sealing.Identity) bool { return list.Member(editor.Fingerprint(), it.Team) })
}

// sealedHistory fetches a conversation's sealed entries, as they travelled. It fails if the archive keeps any back.
func (p *Program) sealedHistory(ctx context.Context, c *requested) error {
	for from := 0; ; {
		logs, err := p.desks.Logs(ctx, []filing.From{{ID: c.ID, Position: from}})
		if err != nil {
			return err
		}
		log := logs[0]
		if log.Silent || len(log.Entries) == 0 && from < log.Summary.Entries {
			return errSilent
		}
		if given := log.Summary.Introduction; from == 0 && given.Body != nil {
			c.Entries = append(c.Entries, sealing.Entry{ID: sealing.EntryID(given.ID), Kind: sealing.KindIntroduction, Format: sealing.FormatSealed, Body: given.Body})
		}
		for _, e := range log.Entries {
			if e.Kind == lanternpost.Unavailable {
				return unavailable("The safe needs older entries, and the archive does not answer. Try again later.")
			}
			if e.Format != lanternpost.Plain {
				c.Entries = append(c.Entries, e.Travelled())
			}
		}
		from += len(log.Entries)
		if from >= log.Summary.Entries {
			c.Length = &from
			c.Keyed = log.Summary.Keyed
			c.Teams = log.Summary.Teams
			c.NoHistory = log.Summary.NoHistory
			return nil
		}
	}
}

// TakeAnswer gives the desks what the safe has answered. It is safe to repeat.
func (p *Program) TakeAnswer(ctx context.Context, file []byte) error {
	var a answer
	if err := decode(file, &a, &a.Format, answerFormat); err != nil {
		return worded(http.StatusBadRequest, err)
	}
	if a.Editor != p.me.Identity() {
		return screens.BadInput("That answer is for another editor's key. Give it to the program that made the request.")
	}
	if err := p.storeWraps(ctx, a.Wraps); err != nil {
		return err
	}
	if _, err := p.exchangeKeys(ctx); err != nil {
		return err
	}
	var untold error
	var overtaken []lanternpost.ID
	for _, c := range a.Conversations {
		switch err := p.fileAnswered(ctx, c); {
		case err == errOvertaken:
			overtaken = append(overtaken, c.ID)
		case screens.Untold(err):
			untold = err
		case err != nil && !errors.Is(err, screens.ErrNoPage):
			return err
		}
	}
	if len(overtaken) > 0 {
		const named = 20
		return conflict(fmt.Sprintf("The answer is taken, but for %s whose readers are not those that the safe was shown: %v. If you still cannot write there, make a new request.",
			screens.Count(len(overtaken), "conversation"), overtaken[:min(len(overtaken), named)]))
	}
	return untold
}
