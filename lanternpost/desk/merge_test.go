package desk

import (
	"bytes"
	"testing"
	"time"
)

func TestNewSecretsAndALostRoleBothLastWhenCellsMeetAgain(t *testing.T) {
	began := time.Unix(1e9, 0).UTC()
	for name, after := range map[string][2]time.Duration{"the secrets first": {1, 2}, "the role first": {2, 1}} {
		first := account{Name: "bo", Admin: true, Changed: began, Salt: []byte("old"), Hash: []byte("old"), Secret: "old"}
		replaced := first.successor()
		replaced.changeSecretsAt(began.Add(after[0] * time.Hour))
		replaced.Salt = []byte("new")
		replaced.Hash = []byte("new")
		replaced.Secret = "new"
		demoted := first
		demoted.Enrolled = began
		demoted.Changed = began.Add(after[1] * time.Hour)
		demoted.appoint(false)

		merged := mergeValues(accountPrefix, encoded(replaced), encoded(demoted))
		got := decoded[account](merged)
		if got.Admin || got.Secret != "new" || !got.Changed.After(began.Add(2*time.Hour)) {
			t.Errorf("%s: they merge to %s", name, merged)
		}
		for _, again := range [][]byte{encoded(first), encoded(replaced), encoded(demoted), mergeValues(accountPrefix, encoded(demoted), encoded(replaced))} {
			if !bytes.Equal(mergeValues(accountPrefix, again, merged), merged) {
				t.Errorf("%s: %s changes the result", name, again)
			}
		}
	}
}
