package lanternpost

import (
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
)

func TestAMastheadThatCannotBeReadIsNotAnEmptyOne(t *testing.T) {
	key := must.Get(age.GenerateX25519Identity())(t)
	want := Masthead{Name: "Le Journal", Words: map[string]string{"fr": "Bonjour", "pt": "Olá"}, Recipients: []string{key.Recipient().String()}}
	card := must.Get(want.Marshal())(t)
	if got, err := ParseMasthead(card); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for language, tag := range map[string]string{"pt-BR": "pt", "ar": "fr"} {
		if _, got := want.WordsIn(language); got != tag {
			t.Errorf("a reader of %s is given %s", language, got)
		}
	}
	if _, err := ParseMasthead(append([]byte{2}, card[1:]...)); !errors.Is(err, version.ErrNewer) {
		t.Errorf("a newer one: %v", err)
	}
	for _, bad := range []string{string(card[:len(card)-1]), "\x01" + `{"recipients":["age1"]}`} {
		if _, err := ParseMasthead([]byte(bad)); err == nil {
			t.Errorf("%q was read", bad)
		}
	}
	if _, err := (Masthead{Recipients: []string{key.String()}}).Marshal(); err == nil || strings.Contains(err.Error(), key.String()) {
		t.Errorf("a secret key as a recipient: %v", err)
	}
}

type blanks struct{}

func (blanks) Read(p []byte) (int, error) { return len(p), nil }

func TestTheLargestDocumentFitsOnceSealed(t *testing.T) {
	recipient := must.Get(age.GenerateX25519Identity())(t).Recipient().String()
	m := Masthead{Recipients: slices.Repeat([]string{recipient}, MaxRecipients)}
	for _, size := range []int64{MaxDocument, MaxDocument + 1} {
		sealed := must.Get(m.Seal(&boundedReader{io.LimitReader(blanks{}, size), MaxDocument}))(t)
		n, err := io.Copy(io.Discard, sealed)
		if n > format.MaxSealed || errors.Is(err, ErrTooLarge) != (size > MaxDocument) {
			t.Errorf("%d bytes gave %d: %v", size, n, err)
		}
	}
}
