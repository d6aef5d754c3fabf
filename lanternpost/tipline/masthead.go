package tipline

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"filippo.io/age"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// MaxRecipients keeps a sealed document's header small. Each costs about 100 bytes.
const MaxRecipients = 16

// ErrUnsealed means that the newsroom has named no key to seal to.
var ErrUnsealed = errors.New("the newsroom's masthead names no key to seal to: add one with `lanternpost-desk masthead`")

// A Masthead is what a newsroom says of itself. It is the content of the service's card, which the
// offline root key signs, so no server can change it. The zero value is a newsroom that has said nothing.
type Masthead struct {
	Name string `json:"name,omitempty"`
	// Words are the newsroom's greeting to a source, as plain text, by language tag: "en", "pt-BR".
	Words map[string]string `json:"words,omitempty"`
	// Recipients are age public keys: "age1…", "age1pq1…", "age1tag1…" or "age1tagpq1…". Any one of their holders can open a sealed document.
	// If there are none, documents are not sealed, and a server can read them.
	Recipients []string `json:"recipients,omitempty"`
	// Sealing is set if messages and documents' names are sealed from end to end. Otherwise a server can read them.
	Sealing *Sealing `json:"sealing,omitempty"`
}

// Sealing is what the root says of a newsroom that seals its messages.
type Sealing struct {
	// Recovery is the key in the safe, which opens every conversation.
	Recovery sealing.Identity `json:"recovery"`
	// Converted is the last day on which the newsroom ran unsealed, or zero if it never did.
	Converted time.Time `json:"converted,omitzero"`
	// Documents has, by team number, the age recipients that take the place of the masthead's for that team.
	Documents map[uint16][]string `json:"documents,omitempty"`
}

// ForTeam returns the masthead with the recipients of a team's documents.
func (m Masthead) ForTeam(team uint16) Masthead {
	if m.Sealing != nil && len(m.Sealing.Documents[team]) > 0 {
		m.Recipients = m.Sealing.Documents[team]
	}
	return m
}

// ParseMasthead reads a card's content. An empty one gives the zero Masthead.
func ParseMasthead(card []byte) (Masthead, error) {
	var m Masthead
	if len(card) == 0 {
		return m, nil
	}
	text, err := format.MastheadFormat.Cut(card)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return Masthead{}, fmt.Errorf("the service's card is not a newsroom's masthead: check the address (%w)", err)
	}
	return m, m.check()
}

// Marshal returns the masthead as a card's content.
func (m Masthead) Marshal() ([]byte, error) {
	if err := m.check(); err != nil {
		return nil, err
	}
	if m.Sealing != nil && m.Sealing.Recovery.Check() != nil {
		return nil, fmt.Errorf("the recovery key: %w", sealing.ErrBadKey)
	}
	text, err := json.Marshal(m)
	return append([]byte{m.version()}, text...), err
}

func (m Masthead) version() byte {
	switch {
	case m.Sealing != nil:
		return 3
	case slices.ContainsFunc(m.Recipients, func(text string) bool { return recipientKind(text) != "age" }):
		return 2
	}
	return 1
}

func (m Masthead) check() error {
	if !utf8.ValidString(m.Name) || len(m.Name) > MaxName {
		return fmt.Errorf("a newsroom's name is up to %d bytes of UTF-8: shorten it", MaxName)
	}
	if _, err := m.AgeRecipients(); err != nil || m.Sealing == nil {
		return err
	}
	for team := range m.Sealing.Documents {
		if _, err := m.ForTeam(team).AgeRecipients(); err != nil {
			return fmt.Errorf("the documents of team %d: %w", team, err)
		}
	}
	return nil
}

// WordsIn returns the greeting that suits a language best, and the tag of the one that it is in.
// Failing that language it gives English, and failing English whichever comes first.
func (m Masthead) WordsIn(language string) (words, tag string) {
	base, _, _ := strings.Cut(language, "-")
	choices := append([]string{language, base, "en"}, slices.Sorted(maps.Keys(m.Words))...)
	for _, tag := range choices {
		if m.Words[tag] != "" {
			return m.Words[tag], tag
		}
	}
	return "", ""
}

// Seals reports whether documents are sealed.
func (m Masthead) Seals() bool { return len(m.Recipients) > 0 }

// Seal returns a reader of plain's bytes in the age format, which holds 64 KiB at a time. Each call
// draws a fresh key. It gives [ErrUnsealed] if there is no recipient.
func (m Masthead) Seal(plain io.Reader) (io.Reader, error) {
	recipients, err := m.AgeRecipients()
	if err != nil {
		return nil, err
	}
	if len(recipients) == 0 {
		return nil, ErrUnsealed
	}
	return age.EncryptReader(plain, recipients...)
}
