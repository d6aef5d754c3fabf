package archiver

import (
	"testing"
	"time"
)

func TestALaterRecoveryOutranksAnEarlierOfTheSameNumber(t *testing.T) {
	at := time.Unix(1_800_000_000, 0)
	for range 100 {
		if drawAt(at) >= drawAt(at.Add(time.Millisecond)) {
			t.Fatal("the earlier outranks the later")
		}
	}
}
