package unpack

import (
	"archive/zip"
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// Gaps words all that the folder lacks. It is nil only if that is whole.
func (r Report) Gaps() error {
	var gaps []error
	if r.Lost > 0 {
		gaps = append(gaps, fmt.Errorf("the export lacks %d of the conversation's entries, which the newsroom had lost. Keep the conversation, ask your operator to restore them, and export it again", r.Lost))
	}
	if r.Closed > 0 {
		gaps = append(gaps, fmt.Errorf("the export lacks %d of the conversation's entries, to which its maker had no key. Keep the conversation, have a colleague share the keys, and export it again", r.Closed))
	}
	if r.Forged > 0 {
		gaps = append(gaps, fmt.Errorf("the export lacks %d of the conversation's entries, which were damaged or forged", r.Forged))
	}
	if len(r.Unopened) > 0 {
		gaps = append(gaps, fmt.Errorf("these are there only as they came, unopened:\n%w", errors.Join(r.Unopened...)))
	}
	return errors.Join(gaps...)
}

// entryField is a line of conversation.json, which has one field to a line. An entry's position comes first, then its kind, and then its seal.
var entryField = regexp.MustCompile(`^ {6}"(position|kind|seal)": "?(\w+)"?,?$`)

// readListing counts the entries whose text or document an export lacks, and notes which of its files are editors'.
// It reads by lines, and not as JSON, so that no file can take much memory.
func (o *opener) readListing(listing *zip.File) error {
	r, err := listing.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	lines := bufio.NewReader(interruptible{o.ctx, r})
	var kind, position string
	for {
		line, _, err := lines.ReadLine()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		field := entryField.FindStringSubmatch(string(line))
		switch {
		case field == nil:
		case field[1] == "position":
			position = field[2]
		case field[1] == "kind" && field[2] == "lost":
			o.Lost++
		case field[1] == "kind":
			kind = field[2]
			if _, hasFile := o.fromEditor[position]; hasFile {
				o.fromEditor[position] = kind == "editor"
			}
		case kind == "audience" || kind == "share": // they have only keys
		case field[2] == "no_key":
			o.Closed++
		case field[2] == "forged":
			o.Forged++
		}
	}
}
