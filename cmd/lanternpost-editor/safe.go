package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/editor"
	"example.org/wick/lanternpost/sealing"
)

// recoveryPrefix begins the one line of a recovery key's file. The seed follows, in hexadecimal.
const recoveryPrefix = "LANTERNPOST-RECOVERY-SECRET-1-"

func readRecoveryKey(path string) (seed sealing.Seed, err error) {
	text, err := settings.ReadText(path)
	if err != nil {
		return seed, err
	}
	digits, found := bytes.CutPrefix(bytes.TrimSpace(text), []byte(recoveryPrefix))
	if !found || seed.UnmarshalText(digits) != nil {
		return seed, fmt.Errorf("%s is not a recovery key, which is %s and 64 digits", path, recoveryPrefix)
	}
	return seed, nil
}

type recoveryKeyCmd struct {
	File string `arg:"" type:"path" help:"The secret key's file. If it exists, it is only read."`
}

func (c recoveryKeyCmd) Run() error {
	seed, err := readRecoveryKey(c.File)
	if errors.Is(err, fs.ErrNotExist) {
		seed = sealing.NewSeed()
		err = durable.Create(c.File, fmt.Appendf(nil, "%s%x\n", recoveryPrefix, seed[:]), 0o600)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s opens every conversation. Keep it in the safe, with a spare, and never on a server.\n", c.File)
	fmt.Println(seed.Keys().Identity())
	return nil
}

type recoverCmd struct {
	Request      string   `arg:"" type:"path" help:"The file from the editor's page of keys."`
	Answer       string   `arg:"" type:"path" help:"The file to write, and to take back there."`
	Key          []string `required:"" sep:"none" placeholder:"FILE" help:"The recovery key. Repeat this for each that it has replaced."`
	EnrolmentKey string   `required:"" placeholder:"KEY" help:"The enrolment key, as the masthead's file has it."`
	Code         string   `required:"" help:"The code on the editor's own screen."`
	// See editor.Safe.HandOver.
	HandOver bool             `help:"Also give them what was sealed to others. Where they are not among the readers, make them the only one."`
	Only     []lanternpost.ID `placeholder:"ID" help:"With --hand-over, hand over this conversation and no other. Repeat it for more."`
}

func (c recoverCmd) Run() error {
	safe := editor.Safe{Code: c.Code, HandOver: c.HandOver, Only: c.Only, Now: time.Now()}
	if err := (*sealing.PublicKey)(&safe.Enrolment).UnmarshalText([]byte(strings.TrimSpace(c.EnrolmentKey))); err != nil {
		return fmt.Errorf("--enrolment-key: %w", err)
	}
	for _, path := range c.Key {
		seed, err := readRecoveryKey(path)
		if err != nil {
			return err
		}
		safe.Keys = append(safe.Keys, seed)
	}
	request, err := os.ReadFile(c.Request)
	if err != nil {
		return err
	}
	answer, report, err := safe.Answer(request)
	if err == nil {
		err = durable.Create(c.Answer, answer, 0o600)
	}
	if err != nil {
		return err
	}
	fmt.Printf("The answer gives %s their teams' keys (%d), and these conversations (%d):\n", report.Editor, report.TeamKeys, len(report.Given))
	printLines(report.Given)
	if len(report.Withheld) > 0 {
		fmt.Printf("It leaves out what was sealed to others (%d). To give %s that too, add --hand-over, and for some of these --only ID:\n", len(report.Withheld), report.Editor)
		printLines(report.Withheld)
	}
	fmt.Printf("If that is right, take %s to their page of keys. If not, delete it.\n", c.Answer)
	return nil
}

func printLines(lines []string) {
	for _, line := range lines {
		fmt.Println("   ", line)
	}
}
