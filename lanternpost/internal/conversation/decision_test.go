package conversation

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

var decided = Decision{lanternpost.ID{1, 2, 3}, format.Void, time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)}

func TestOnlyAnEarlierCopyOfARatchetOpensADecision(t *testing.T) {
	period := PeriodOf(decided.Time)
	ours := NewRatchets(period - 60_000)
	theirs := NewRatchets(period - 1)
	ahead := NewRatchets(period + 500) // clocks were once wrong
	all := ours.At(period - 1)
	maps.Copy(all, theirs)
	maps.Copy(all, ahead)
	number, part := all.Seal(decided, decided.Time)
	if bytes.Contains(part, []byte(decided.Lookup.String())) {
		t.Error("the part shows the lookup key")
	}
	for name, backup := range map[string]Ratchets{"a year old": ours, "just made": ours.At(period), "another cell's": theirs, "ahead": ahead} {
		if got, ok := backup.Open(number, part); !backup.MayOpen(number) || !ok || got != decided {
			t.Errorf("a backup that is %s finds %+v", name, got)
		}
	}
	for name, spool := range map[string]Ratchets{"later": ours.At(period + 1), "strange": NewRatchets(period)} {
		if _, ok := spool.Open(number, part); ok {
			t.Errorf("a %s spool opens it", name)
		}
	}
}

func FuzzOpeningADecision(f *testing.F) {
	rs := NewRatchets(PeriodOf(decided.Time))
	number, part := rs.Seal(decided, decided.Time)
	f.Add(part)
	f.Fuzz(func(t *testing.T, part []byte) {
		if got, ok := rs.Open(number, part); ok && got != decided {
			t.Errorf("it opens as %+v", got)
		}
	})
}
