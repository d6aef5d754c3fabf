package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost"
)

type mastheadCmd struct {
	Masthead string `arg:"" help:"A TOML file with name, recipients (age public keys) and [words] by language. See docs/secrets.md."`
	Root     string `arg:"" help:"The root key's file."`
	Nodes    string `arg:"" optional:"" help:"The nodes' key file, to write again with the masthead. Leave it out if the nodes run on the root key itself."`
}

func (c mastheadCmd) Run() error {
	m, err := loadMasthead(c.Masthead)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Masthead, err)
	}
	card, err := m.Marshal()
	if err != nil {
		return fmt.Errorf("%s: %w", c.Masthead, err)
	}
	if len(card) > wick.MaxCard {
		return fmt.Errorf("%s: it comes to %d bytes, and may have %d: shorten it. A post-quantum key takes about 2,000", c.Masthead, len(card), wick.MaxCard)
	}
	if c.Nodes == "" {
		err = intake.SignCard(c.Root, card)
	} else {
		err = intake.SignCard(c.Root, card, c.Nodes)
	}
	if err != nil {
		return err
	}
	if m.Seals() {
		fmt.Printf("Signed. New documents will be sealed to the keys in %s. Keep those off the servers, and keep a spare.\n", c.Masthead)
	} else {
		fmt.Println("Signed. Documents will NOT be sealed: whoever takes a server can read them.")
	}
	if strings.TrimSpace(m.Name) == "" {
		fmt.Println(`Warning: it has no name, so sources will not see whose line this is. Add name = "…", and sign it again.`)
	}
	if m.NeedsNewPrograms() {
		fmt.Println("Warning: it has post-quantum or hardware keys. A source whose program is too old for those cannot send documents, and is told to get a newer one.")
	}
	if c.Nodes == "" {
		fmt.Println("It goes to the nodes with the next `wick network init --root`, or `wick key certify`. If they run on the root key itself, restart them.")
	} else {
		fmt.Printf("Sources see it once a node has started with the new %s. Restart the nodes one at a time.\n", c.Nodes)
	}
	return nil
}

func loadMasthead(path string) (lanternpost.Masthead, error) {
	var file struct {
		Name       string   `toml:"name"`
		Recipients []string `toml:"recipients"`
		// Allows a masthead with no recipients, so that documents need no key to open; the gain was not measured. Off because whoever takes a
		// desk can then read them. Set it only if no editor can keep a key. See journal/sealing.md.
		Unsealed bool              `toml:"unsealed"`
		Words    map[string]string `toml:"words"`
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = settings.Decode(text, &file)
	}
	m := lanternpost.Masthead{Name: file.Name, Words: file.Words, Recipients: file.Recipients}
	switch {
	case err != nil:
		return m, err
	case !m.Seals() && !file.Unsealed:
		return m, errors.New(`it names no key to seal documents to: make one with age-keygen and add recipients = ["age1…"], or add unsealed = true`)
	case m.Seals() && file.Unsealed:
		return m, errors.New("it has both recipients and unsealed = true: remove one")
	}
	return m, nil
}
