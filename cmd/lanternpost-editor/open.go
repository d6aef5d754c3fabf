package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"filippo.io/age/plugin"

	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost/bundle/unpack"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/theme"
)

type openCmd struct {
	File   string   `arg:"" type:"path" help:"A bundle, an export or a sealed document."`
	Folder string   `arg:"" type:"path" help:"The folder to make."`
	Key    []string `sep:"none" placeholder:"FILE" help:"The newsroom's key for documents. Repeat this for any other."`
	// Opens a file that only just fits; there is no gain to measure. Off so that no source can fill the disk. See journal/bundles.md.
	AllRoom bool `help:"Let it take all the free room on the disk. By default it may take half."`
}

func (c openCmd) Run(ctx context.Context) error {
	var options unpack.Options
	for _, path := range c.Key {
		keys, err := readDocumentKeys(path)
		if err != nil {
			return err
		}
		options.Keys = append(options.Keys, keys...)
	}
	free, err := unpack.FreeRoom(filepath.Dir(c.Folder))
	if err != nil && (err != unpack.ErrNoSize || !c.AllRoom) {
		return fmt.Errorf("%s: %w", filepath.Dir(c.Folder), c.advise(err))
	}
	options.Room = free / 2
	if c.AllRoom {
		options.Room = free
	}
	report, err := unpack.Open(ctx, c.File, c.Folder, options)
	if err != nil {
		return fmt.Errorf("%s was not opened: %w", c.File, c.advise(err))
	}
	fmt.Printf("%s has %s, %s in all. They may be hostile: keep this machine off any network.\n", c.Folder, screens.Count(report.Files, "file"), theme.Size(report.Bytes))
	if err := report.Gaps(); err != nil {
		return c.advise(err)
	}
	fmt.Println("All were checked, and are whole.")
	return nil
}

func (c openCmd) advise(err error) error {
	switch {
	case errors.Is(err, unpack.ErrRoom) && !c.AllRoom:
		return fmt.Errorf("%w\nThat is half of what is free on the disk. Choose another, or add --all-room", err)
	case errors.Is(err, unpack.ErrRoom):
		return fmt.Errorf("%w\nChoose a disk with more", err)
	case errors.Is(err, unpack.ErrNoSize):
		return fmt.Errorf("%w\nChoose another, or add --all-room", err)
	case errors.Is(err, unpack.ErrNoKey):
		return fmt.Errorf("%w\nGive --key for each key that the newsroom has had for documents", err)
	}
	return err
}

// readDocumentKeys reads a file as age-keygen, or a hardware key's plug-in, writes it.
func readDocumentKeys(path string) (keys []age.Identity, err error) {
	text, err := settings.ReadText(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(string(text), "\n") {
		found, err := parseDocumentKey(strings.TrimSpace(line))
		if err != nil { // which may repeat a part of the secret
			return nil, fmt.Errorf("line %d of %s is not an age key, which starts with AGE-SECRET-KEY- or AGE-PLUGIN-. "+
				"If the file has a passphrase, first open it with age -d", i+1, path)
		}
		keys = append(keys, found...)
	}
	return keys, nil
}

func parseDocumentKey(line string) ([]age.Identity, error) {
	switch {
	case line == "" || strings.HasPrefix(line, "#"):
		return nil, nil
	case strings.HasPrefix(line, "AGE-PLUGIN-"):
		say := func(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
		key, err := plugin.NewIdentity(line, plugin.NewTerminalUI(say, say))
		return []age.Identity{key}, err
	}
	return age.ParseIdentities(strings.NewReader(line))
}
