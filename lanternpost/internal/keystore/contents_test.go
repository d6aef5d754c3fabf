package keystore

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestGoldenItems(t *testing.T) {
	spool := version.Format{Name: "spool", Oldest: 5, Newest: 5}
	golden.Record[list](t, "list", spool)
	golden.Record[wrap](t, "wrap", spool)
	golden.Record[filing.Applicant](t, "applicant", spool)
}

func TestCopiesMergeToTheSameInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	few := func() byte { return byte(random.IntN(5)) }
	for range 200 {
		var news []contents
		for range 8 {
			serial := few() + few()
			news = append(news, contents{
				listsKey:                 encoded([]list{{Root: uint64(few() % 2), Serial: uint64(serial), Signed: []byte{serial}[:few()%2], Personnel: []byte{serial / 2}}}),
				wrapsKey([8]byte{few()}): encoded([]wrap{{sealing.Fingerprint{few()}, []byte{few()}, string('a' + few())}}),
				applicantKey("ana"):      encoded(filing.Applicant{Identity: [64]byte{few()}, Time: time.Unix(int64(few()), 0).UTC()}),
			})
		}
		var last contents
		for range 4 {
			copied := contents{}
			for _, i := range append(random.Perm(len(news)), random.IntN(len(news))) {
				for key, value := range copied.newsIn(news[i]) {
					copied[key] = Merged(key, copied[key], value)
				}
			}
			if last != nil && (copied.digest() != last.digest() || len(copied.newsIn(last)) > 0) {
				t.Fatalf("one order gives %s, and another %s", copied, last)
			}
			last = maps.Clone(copied)
		}
	}
}

func FuzzItems(f *testing.F) {
	f.Add(encoded([]list{{Serial: 1, Text: []byte{1}}}))
	f.Add(encoded([]wrap{{Giver: "ana"}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		c := contents{}
		for _, key := range []string{listsKey, wrapsKey([8]byte{}), applicantKey("ana")} {
			c[key] = Merged(key, nil, value)
		}
		if len(snapshotOf(c, 1).shown().Personnel) > keptLists {
			t.Errorf("too many lists are kept of %s", value)
		}
	})
}
