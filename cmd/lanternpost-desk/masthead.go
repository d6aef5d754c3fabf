package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/tipline"
)

type mastheadCmd struct {
	Masthead string `arg:"" help:"A TOML file with name, recipients (age public keys), enrolment, recovery and [words] by language. See docs/secrets.md."`
	Root     string `arg:"" help:"The root key's file."`
	Nodes    string `arg:"" optional:"" help:"The nodes' key file, to write again with the masthead. Leave it out if the nodes run on the root key itself."`
}

func (c mastheadCmd) Run() error {
	var nodes []string
	if c.Nodes != "" {
		nodes = append(nodes, c.Nodes)
	}
	past, err := pastOf(c.Root, nodes)
	if err != nil {
		return err
	}
	m, enrolment, err := c.load(past)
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
	if err := intake.SignCardAndDelegate(c.Root, card, enrolment, nodes...); err != nil {
		return err
	}
	c.report(m)
	return nil
}

func (c mastheadCmd) load(p past) (m tipline.Masthead, enrolment [32]byte, err error) {
	file, err := loadMasthead(c.Masthead)
	if err != nil {
		return m, enrolment, err
	}
	m = file.unsealed()
	if _, err := m.AgeRecipients(); err != nil {
		return m, enrolment, err
	}
	if err := file.checkSpare(p); err != nil {
		return m, enrolment, err
	}
	m.Sealing, enrolment, err = file.sealing(p, time.Now())
	return m, enrolment, err
}

func (c mastheadCmd) report(m tipline.Masthead) {
	if m.Seals() {
		fmt.Printf("Signed. New documents will be sealed to the keys in %s. Keep those off the servers.\n", c.Masthead)
	} else {
		fmt.Println("Signed. Documents will NOT be sealed: whoever takes a server can read them.")
	}
	switch {
	case m.Sealing == nil:
		fmt.Println(`Messages will NOT be sealed: whoever takes a server can read them, and answer sources. See docs/deploy.md, "Sealing an existing newsroom".`)
	case m.Sealing.Converted.IsZero():
		fmt.Println("Messages will be sealed. If this newsroom has ever run unsealed, add converted = true and sign it again, or its earlier messages will show as forged.")
	default:
		fmt.Printf("Messages will be sealed, and sources are told that they were not until %s. If this newsroom has never run unsealed, add converted = false and sign it again.\n",
			m.Sealing.Converted.Format(time.DateOnly))
	}
	for _, key := range onlyKeys(m) {
		fmt.Printf("Warning: some documents will open with %s alone. If its file is lost, so are they: list a spare key beside it, and sign again.\n", key)
	}
	if strings.TrimSpace(m.Name) == "" {
		fmt.Println(`Warning: it has no name, so sources will not see whose line this is. Add name = "…", and sign it again.`)
	}
	if (tipline.Masthead{Recipients: m.Recipients}).NeedsNewPrograms() {
		fmt.Println("Warning: it has post-quantum or hardware keys. A source whose program is too old for those cannot send documents, and is told to get a newer one.")
	}
	if c.Nodes == "" {
		fmt.Println("It goes to the nodes with the next `wick network init --root`, or `wick key certify`. If they run on the root key itself, restart them.")
	} else {
		fmt.Printf("Sources see it once a node has started with the new %s. Restart the nodes one at a time.\n", c.Nodes)
	}
}

// onlyKeys returns each key that is all of a list of recipients.
func onlyKeys(m tipline.Masthead) (keys []string) {
	lists := [][]string{m.Recipients}
	if m.Sealing != nil {
		lists = slices.AppendSeq(lists, maps.Values(m.Sealing.Documents))
	}
	for _, list := range lists {
		if isOneKey(list) {
			keys = append(keys, list[0])
		}
	}
	return keys
}
