// Lanternpost-editor holds an editor's keys, and serves the desk's pages and API on the editor's own computer.
// docs/editor.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"
	"golang.org/x/term"

	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/command/cli"
	"example.org/wick/lanternpost/editor"
)

type commands struct {
	Dir            string `type:"path" default:"${dir}" help:"The folder that holds your keys and your index, encrypted."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"Read the folder's passphrase from a file. By default you are asked."`

	Init         initCmd         `cmd:"" help:"Make your folder, and your key."`
	Run          runCmd          `cmd:"" default:"withargs" help:"Serve the inbox to your browser, and the API to your scripts. This is the default."`
	EnrolmentKey enrolmentKeyCmd `cmd:"" help:"Make this folder the one that enrols editors, and print the public key for the masthead."`
	Remove       removeCmd       `cmd:"" help:"Remove an editor's key with no help from the desks, and write the key list for an authority's operator."`
	Open         openCmd         `cmd:"" help:"Open a bundle, an export or a sealed document into a new folder, and check it. Run it on a machine with no network."`
	RecoveryKey  recoveryKeyCmd  `cmd:"" help:"Make the recovery key, and print the public key for the masthead. Run it at the safe."`
	Recover      recoverCmd      `cmd:"" help:"Answer an editor's request with the recovery key. Run it at the safe."`
}

func main() {
	home, _ := os.UserHomeDir() // if it is unknown, the working directory stands in
	var c commands
	cli.Main("lanternpost-editor", "Read and answer a sealed newsroom's tips, with keys that stay on this computer.", &c,
		kong.Vars{"dir": filepath.Join(home, ".lanternpost-editor")}, kong.Bind(&c))
}

func (c *commands) passphrase(ctx context.Context, prompt string) (string, error) {
	if c.PassphraseFile != "" {
		text, err := settings.ReadText(c.PassphraseFile)
		return string(text), err
	}
	keys := int(os.Stdin.Fd())
	before, err := term.GetState(keys)
	if err != nil {
		return "", errors.New("there is no terminal to ask for the folder's passphrase: give --passphrase-file")
	}
	fmt.Fprint(os.Stderr, prompt)
	defer fmt.Fprintln(os.Stderr)
	var typed []byte
	read := make(chan struct{})
	go func() {
		defer close(read)
		typed, err = term.ReadPassword(keys)
	}()
	select {
	case <-read:
		return string(typed), err
	case <-ctx.Done():
		return "", errors.Join(errors.New("stopped, with nothing done"), term.Restore(keys, before))
	}
}

func (c *commands) unlock(ctx context.Context) (*editor.Folder, error) {
	passphrase, err := c.passphrase(ctx, "The folder's passphrase: ")
	if err != nil {
		return nil, err
	}
	return editor.Unlock(c.Dir, passphrase)
}

type initCmd struct{}

func (initCmd) Run(ctx context.Context, c *commands) error {
	passphrase, err := c.passphrase(ctx, "Choose a passphrase for this folder. It must not be your account's: ")
	again := passphrase
	if err == nil && c.PassphraseFile == "" {
		again, err = c.passphrase(ctx, "Type it again: ")
	}
	if err != nil {
		return err
	}
	if again != passphrase {
		return errors.New("the two passphrases differ: run it again")
	}
	if err := editor.Create(c.Dir, passphrase); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Your key is in %s. Nobody can reset its passphrase. Next: lanternpost-editor run --address … --network … --desk …\n", c.Dir)
	return nil
}

type enrolmentKeyCmd struct {
	// Replaces a key that may have been copied; there is no gain to measure. Off because nobody can then be enrolled or removed until the
	// root has named the new one. Use it after a theft. See journal/editors-program.md.
	New bool `help:"Replace the one that the folder has."`
}

func (e enrolmentKeyCmd) Run(ctx context.Context, c *commands) error {
	folder, err := c.unlock(ctx)
	if err != nil {
		return err
	}
	defer folder.Close()
	key, err := folder.EnrolmentKey(e.New)
	if err == nil {
		fmt.Printf("%x\n", key)
	}
	return err
}
