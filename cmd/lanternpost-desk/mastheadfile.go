package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
)

const howToSeal = "add enrolment = \"…\" from `lanternpost-editor enrolment-key`, and recovery = \"…\" from `lanternpost-editor recovery-key FILE`"

// A mastheadFile is the TOML that an operator writes.
type mastheadFile struct {
	Name       string   `toml:"name"`
	Recipients []string `toml:"recipients"`
	// Allows a masthead with no recipients, so that documents need no key to open; the gain was not measured. Off because whoever takes a
	// desk can then read them. Set it only if no editor can keep a key. See journal/sealing.md.
	Unsealed bool `toml:"unsealed"`
	// Allows a single recipient; there is no gain to measure. Off because every document is lost with that one key. Set it only to try
	// things out, or if the key has copies in other places. See journal/bugs/bug-K17-no-spare-key.md.
	NoSpareKey bool              `toml:"no_spare_key"`
	Words      map[string]string `toml:"words"`

	// Enrolment and Recovery are public keys. With them, messages are sealed. An empty one is a mistake, such as a command that failed, and not a choice.
	Enrolment *string `toml:"enrolment"`
	Recovery  *string `toml:"recovery"`
	// Allows a new newsroom to have neither, so that editors need only a browser; the gain was not measured. Off because whoever takes a desk
	// can then read every message, and answer sources. Set it only if editors cannot run a program. See journal/end-to-end.md.
	UnsealedMessages bool `toml:"unsealed_messages"`
	// Converted says whether the newsroom has ever run unsealed, where the root's file would give the wrong answer.
	Converted *bool `toml:"converted"`
	// Documents has recipients by team number.
	Documents map[string][]string `toml:"documents"`
}

func loadMasthead(path string) (file mastheadFile, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = settings.Decode(text, &file)
	}
	switch {
	case err != nil:
		return file, err
	case len(file.Recipients) == 0 && !file.Unsealed:
		return file, errors.New(`it names no key to seal documents to: make one and a spare with age-keygen, and add recipients = ["age1…", "age1…"], or add unsealed = true`)
	case len(file.Recipients) > 0 && file.Unsealed:
		return file, errors.New("it has both recipients and unsealed = true: remove one")
	}
	return file, nil
}

// checkSpare refuses a masthead by which one lost key would lose every document. It passes a key that is in use already,
// since no other change to a masthead should wait for a spare.
func (f mastheadFile) checkSpare(p past) error {
	if isOneKey(f.Recipients) && !f.NoSpareKey && !slices.Equal(f.Recipients, p.recipients) {
		return errors.New("it names one key for documents, and all are lost with that: make a spare with age-keygen, keep it in another place, and list it in recipients too; or add no_spare_key = true")
	}
	return nil
}

func isOneKey(recipients []string) bool { return len(slices.Compact(slices.Clone(recipients))) == 1 }

// unsealed returns all of the masthead but its Sealing.
func (f mastheadFile) unsealed() tipline.Masthead {
	return tipline.Masthead{Name: f.Name, Words: f.Words, Recipients: f.Recipients}
}

// A past is what a root has signed so far.
type past struct {
	// served says that desks may have run: the root has certified some, or is from before it listed cells.
	served     bool
	signed     bool // a masthead
	sealing    *tipline.Sealing
	recipients []string
}

func pastOf(rootFile string, nodesFiles []string) (past, error) {
	card, served, err := intake.SignedSoFar(rootFile, nodesFiles...)
	if err != nil {
		return past{}, err
	}
	last, err := tipline.ParseMasthead(card)
	if errors.Is(err, wick.ErrNewer) {
		return past{}, err
	}
	return past{served, len(card) > 0, last.Sealing, last.Recipients}, nil
}

// sealing returns what the root is to sign about messages, which is nothing if they are not to be sealed.
func (f mastheadFile) sealing(p past, now time.Time) (s *tipline.Sealing, enrolment [32]byte, err error) {
	keyed := f.Enrolment != nil || f.Recovery != nil
	switch {
	case keyed && f.UnsealedMessages:
		return nil, enrolment, errors.New("it has both keys for sealing messages and unsealed_messages = true: remove one")
	case !keyed && p.sealing != nil:
		return nil, enrolment, errors.New("this newsroom seals its messages, and sources' programs never go back on that: " + howToSeal)
	case !keyed && !f.UnsealedMessages && !p.served && !p.signed:
		return nil, enrolment, errors.New("it names no keys to seal messages with: " + howToSeal + "; or add unsealed_messages = true")
	case !keyed:
		return nil, enrolment, nil
	}
	key, err := hex.DecodeString(trimmed(f.Enrolment))
	if err != nil || len(key) != len(enrolment) || [32]byte(key) == enrolment {
		return nil, enrolment, errors.New("enrolment must be the 64 characters that `lanternpost-editor enrolment-key` prints")
	}
	s = &tipline.Sealing{Converted: f.converted(p, now)}
	if s.Recovery.UnmarshalText([]byte(trimmed(f.Recovery))) != nil {
		return nil, enrolment, errors.New("recovery must be the line that `lanternpost-editor recovery-key FILE` prints, and never what is in that file")
	}
	s.Documents, err = f.documents()
	return s, [32]byte(key), err
}

func trimmed(setting *string) string {
	if setting == nil {
		return ""
	}
	return strings.TrimSpace(*setting)
}

// converted returns the last day on which the newsroom ran unsealed, or zero.
func (f mastheadFile) converted(p past, now time.Time) time.Time {
	today := newsroom.DayOf(now)
	switch {
	case f.Converted != nil && !*f.Converted:
		return time.Time{}
	case p.sealing != nil && (f.Converted == nil || !p.sealing.Converted.IsZero()):
		return p.sealing.Converted
	case f.Converted != nil || p.served || p.signed:
		return today
	}
	return time.Time{}
}

func (f mastheadFile) documents() (map[uint16][]string, error) {
	byTeam := map[uint16][]string{}
	for name, recipients := range f.Documents {
		team, err := strconv.ParseUint(name, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("documents.%s: give the team's number, which the editors' page Keys shows", name)
		}
		byTeam[uint16(team)] = recipients
	}
	return byTeam, nil
}
