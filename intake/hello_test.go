package intake

import (
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/service/store"
)

var epoch = time.Unix(1_800_000_000, 0)

func TestChallengesExpire(t *testing.T) {
	ours := challenges{key: [32]byte{1}, period: challengePeriod}
	other := challenges{key: [32]byte{2}, period: challengePeriod}
	c := ours.at(epoch)
	if !ours.issued(epoch.Add(2*challengePeriod), c) || ours.issued(epoch.Add(3*challengePeriod), c) ||
		ours.issued(epoch.Add(-challengePeriod), c) || other.issued(epoch, c) {
		t.Error("a challenge is honoured at the wrong time, or by the wrong service")
	}
}

func FuzzRecordKey(f *testing.F) {
	for _, key := range []string{"", "head", "log/1/2", "/"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		parseRecord(store.Entry{Key: key})
		id := wick.SessionID{7}
		r, err := parseRecord(store.Entry{Key: recordKey(id, key)})
		if err != nil || r.Session != id || r.Key != key || !strings.HasPrefix(recordKey(id, key), recordSpace) {
			t.Errorf("%q came back as %+v, %v", key, r, err)
		}
	})
}
