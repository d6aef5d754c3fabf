package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

func TestANewNewsroomSealsItsMessages(t *testing.T) {
	enrolment := [32]byte{1}
	recovery := fmt.Sprintf("recovery = '%v'\n", sealing.Seed{2}.Keys().Identity())
	keys := fmt.Sprintf("enrolment = '%x'\n%s", enrolment, recovery)
	const certify = "certify"
	for name, c := range map[string]struct {
		steps []string
		want  string
	}{
		"a new one":                       {[]string{keys}, "sealed"},
		"a new one with no keys":          {[]string{""}, "or add unsealed_messages"},
		"a new one that opts out":         {[]string{"unsealed_messages = true"}, "plain"},
		"one whose keys came out empty":   {[]string{certify, "enrolment = ''\nrecovery = ''"}, "enrolment must be"},
		"one that has served":             {[]string{certify, ""}, "plain"},
		"one that is converted":           {[]string{certify, keys}, "converted"},
		"one that ran on the root":        {[]string{"unsealed_messages = true", keys}, "converted"},
		"one that certified first":        {[]string{certify, keys + "converted = false"}, "sealed"},
		"one that says it ran unsealed":   {[]string{keys, keys + "converted = true"}, "converted"},
		"a sealed one, signed again":      {[]string{keys, certify, keys}, "sealed"},
		"a converted one, signed again":   {[]string{certify, keys, keys}, "converted"},
		"one that would go back":          {[]string{keys, "unsealed_messages = true"}, "never go back"},
		"one that says both":              {[]string{keys + "unsealed_messages = true"}, "remove one"},
		"one key alone":                   {[]string{recovery}, "enrolment must be"},
		"the recovery key's secret":       {[]string{fmt.Sprintf("enrolment = '%x'\nrecovery = '%[1]x'", enrolment)}, "recovery must be"},
		"a team's documents, by its name": {[]string{keys + "documents.sport = []"}, "team's number"},
		"a team's documents, with no key": {[]string{keys + "documents.2 = ['x']"}, "team 2"},
	} {
		dir := t.TempDir()
		cmd := mastheadCmd{Masthead: filepath.Join(dir, "masthead.toml"), Root: filepath.Join(dir, "root.key")}
		_, err := intake.NewKey(cmd.Root)
		for _, step := range c.steps {
			must.Succeed(t, err)
			if step == certify {
				err = intake.Certify(cmd.Root, filepath.Join(dir, "service.key"), intake.Order{Add: []intake.Identity{{1}}})
				continue
			}
			must.Succeed(t, os.WriteFile(cmd.Masthead, []byte("unsealed = true\n"+step), 0o600))
			err = cmd.Run()
		}
		signed := must.Get(keyfile.Load(cmd.Root))(t).Charter
		got := "plain"
		switch s := must.Get(lanternpost.ParseMasthead(signed.Card))(t).Sealing; {
		case err != nil:
			got = err.Error()
		case s != nil && signed.Delegate == enrolment && s.Converted.IsZero():
			got = "sealed"
		case s != nil && signed.Delegate == enrolment:
			got = "converted"
		}
		if got != c.want && (!strings.Contains(c.want, " ") || !strings.Contains(got, c.want)) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
