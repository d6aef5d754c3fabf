package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/tipline"
)

func TestAMastheadIsUnsealedOnlyOnPurpose(t *testing.T) {
	dir := t.TempDir()
	c := mastheadCmd{Masthead: filepath.Join(dir, "masthead.toml"), Root: filepath.Join(dir, "root.key")}
	must.Get(intake.NewKey(c.Root))(t)
	must.Succeed(t, intake.SignCard(c.Root, must.Get(lanternpost.Masthead{}.Marshal())(t)))
	key := must.Get(age.GenerateX25519Identity())(t)
	one := "'" + key.Recipient().String() + "'"
	recipients := "recipients = [" + one + ", '" + must.Get(age.GenerateX25519Identity())(t).Recipient().String() + "']\n"
	for text, advice := range map[string]string{
		"recipients = [" + one + ", " + one + "]": "make a spare",
		recipients:                              "",
		"unsealed = true":                       "",
		"name = 'The Daily Example'":            "age-keygen",
		recipients + "unsealed = true":          "remove one",
		"recipients = ['" + key.String() + "']": "not an age public key",
		"name = 'A'\n[words]\n" + recipients:    "line 3",
		recipients + "[words]\nen = '" + strings.Repeat("x", 5000) + "'": "shorten it",
	} {
		must.Succeed(t, os.WriteFile(c.Masthead, []byte(text), 0o600))
		err := c.Run()
		if (err == nil) != (advice == "") || err != nil && !strings.Contains(err.Error(), advice) {
			t.Errorf("%.60q: got %v, want %q", text, err, advice)
		}
	}
}

func TestOneKeyForDocumentsIsTakenUpOnlyOnPurpose(t *testing.T) {
	dir := t.TempDir()
	c := mastheadCmd{Masthead: filepath.Join(dir, "masthead.toml"), Root: filepath.Join(dir, "root.key")}
	must.Get(intake.NewKey(c.Root))(t)
	one := "unsealed_messages = true\nrecipients = ['" + must.Get(age.GenerateX25519Identity())(t).Recipient().String() + "']\n"
	for i, text := range []string{one, one + "no_spare_key = true", one} {
		must.Succeed(t, os.WriteFile(c.Masthead, []byte(text), 0o600))
		if err := c.Run(); (err != nil) != (i == 0) {
			t.Errorf("signing %d gives %v", i, err)
		}
	}
}

func TestSigningNamesEachKeyThatAloneOpensDocuments(t *testing.T) {
	teams := map[uint16][]string{1: {"c"}, 2: {"d", "e"}, 3: {"f", "f"}}
	got := onlyKeys(tipline.Masthead{Recipients: []string{"a"}, Sealing: &tipline.Sealing{Documents: teams}})
	slices.Sort(got)
	if spared := onlyKeys(tipline.Masthead{Recipients: []string{"a", "b"}}); !slices.Equal(got, []string{"a", "c", "f"}) || spared != nil {
		t.Errorf("it names %v, and with a spare %v", got, spared)
	}
}
