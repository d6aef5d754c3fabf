package main

// A source goes by its lookup key, which it has from the start. Editors know its conversation by an ID that the
// newsroom draws. The source is told that ID with its welcome, and nothing else joins the two.

import (
	"errors"
	"io/fs"
	"log"
	"os"
	"path/filepath"

	"example.org/wick/lanternpost"
)

func nameFile(records, id string) string { return filepath.Join(records, "name-"+id) }

// introduce tells the judge, and the editors of the same machine, whose conversation an ID names.
func (c *sourceCmd) introduce(name string, id lanternpost.ID) {
	c.clerk.write(line{Kind: named, Conversation: name, Text: id.String()})
	err := os.Symlink(name, nameFile(c.Records, id.String())) // a link appears whole
	if err != nil && !errors.Is(err, fs.ErrExist) {
		log.Print(err)
	}
}

// roleOf returns the role of a conversation's source. Until a visit has been ordered there are only regulars.
func (c *editorCmd) roleOf(id string) role {
	if name, err := os.Readlink(nameFile(c.Records, id)); err == nil {
		return roleOf(name)
	}
	if c.record.told(visitFile(0)) {
		return unwelcomed
	}
	return regular
}
