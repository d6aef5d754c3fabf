package tipline

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"filippo.io/age/plugin"
	"filippo.io/age/tag"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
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
	if _, err := ParseMasthead(append([]byte{4}, card[1:]...)); !errors.Is(err, version.ErrNewer) {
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

// hardwareKey is the public half of a key such as a security key holds.
func hardwareKey(t *testing.T) string {
	point := must.Get(ecdh.P256().GenerateKey(rand.Reader))(t).PublicKey().Bytes()
	compressed := append([]byte{2 + point[64]&1}, point[1:33]...)
	return must.Get(tag.NewClassicRecipient(compressed))(t).String()
}

func TestEachKindOfRecipientIsTakenOrNamed(t *testing.T) {
	plain := must.Get(age.GenerateX25519Identity())(t)
	quantum := must.Get(age.GenerateHybridIdentity())(t)
	for _, c := range []struct {
		recipients []string
		opens      age.Identity
		version    byte
	}{
		{[]string{plain.Recipient().String()}, plain, 1},
		{[]string{hardwareKey(t), plain.Recipient().String()}, plain, 2},
		{[]string{quantum.Recipient().String()}, quantum, 2},
	} {
		card := must.Get(Masthead{Recipients: c.recipients}.Marshal())(t)
		sealed := must.Get(must.Get(ParseMasthead(card))(t).Seal(strings.NewReader("minutes")))(t)
		opened := must.Get(io.ReadAll(must.Get(age.Decrypt(sealed, c.opens))(t)))(t)
		if string(opened) != "minutes" || card[0] != c.version {
			t.Errorf("%.12q gave version %d, and %q", c.recipients, card[0], opened)
		}
	}
	for want, recipients := range map[error][]string{
		errMixed:       {quantum.Recipient().String(), plain.Recipient().String()},
		errPlugin:      {plugin.EncodeRecipient("yubikey", make([]byte, 33))},
		errSSH:         {"ssh-ed25519 AAAAC3NzaC1lZDI1NTE5"},
		errNoRecipient: {quantum.Recipient().String()[:100]},
	} {
		if _, err := (Masthead{Recipients: recipients}).Marshal(); !errors.Is(err, want) {
			t.Errorf("%.12q gave %v", recipients, err)
		}
	}
}

func TestTheSealedSizeIsKnownBeforehand(t *testing.T) {
	m := Masthead{Recipients: []string{hardwareKey(t), must.Get(age.GenerateX25519Identity())(t).Recipient().String()}}
	for _, size := range []int64{0, 1, 64 << 10, 64<<10 + 1, 1_000_000} {
		want := must.Get(io.Copy(io.Discard, must.Get(m.Seal(io.LimitReader(rand.Reader, size)))(t)))(t)
		if got := must.Get(m.SealedSize(size))(t); got != want {
			t.Errorf("%d bytes come to %d, and not %d", size, want, got)
		}
	}
}

func TestGoldenMasthead(t *testing.T) {
	m := Masthead{Name: "The Courier", Words: map[string]string{"en": "Write to us."}, Recipients: []string{hardwareKey(t)}}
	m.Sealing = &Sealing{Recovery: sealing.Seed{1}.Keys().Identity(), Converted: time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), Documents: map[uint16][]string{2: m.Recipients}}
	for _, sample := range golden.Samples(t, "masthead", format.MastheadFormat, func() []byte { return must.Get(m.Marshal())(t) }) {
		if got := must.Get(ParseMasthead(sample))(t); got.Name != m.Name || !maps.Equal(got.Words, m.Words) {
			t.Errorf("the masthead is %+v", got)
		}
	}
}
