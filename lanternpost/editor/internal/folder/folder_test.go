package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/search"
)

func TestOnlyThePassphraseOpensAFolderAndOnlyOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if Create(dir, "too short", "") == nil {
		t.Error("a short passphrase was taken")
	}
	must.Succeed(t, Create(dir, "caf\u00e9 on the far corner", "the first secret"))
	var got string
	if _, err := Unlock(dir, "cafe on the far corner", &got); !errors.Is(err, ErrPassphrase) {
		t.Errorf("a wrong passphrase gave %v", err)
	}
	f := must.Get(Unlock(dir, " cafe\u0301 on the far corner\r\n", &got))(t)
	if _, err := Unlock(dir, "caf\u00e9 on the far corner", &got); !errors.Is(err, ErrInUse) {
		t.Errorf("a second program got %v", err)
	}
	must.Succeed(t, f.Save(got+", and another"))
	f.Close()
	if Create(dir, "some other passphrase", "") == nil {
		t.Error("a folder was made over another")
	}
	must.Get(Unlock(dir, "caf\u00e9 on the far corner", &got))(t).Close()
	if stored := must.Get(os.ReadFile(filepath.Join(dir, keysFile)))(t); got != "the first secret, and another" || bytes.Contains(stored, []byte("secret")) {
		t.Errorf("it read %q from %q", got, stored)
	}
}

func TestGoldenFolder(t *testing.T) {
	create := func() []byte {
		dir := t.TempDir()
		must.Succeed(t, Create(dir, "a passphrase of old", "its keys"))
		return must.Get(os.ReadFile(filepath.Join(dir, keysFile)))(t)
	}
	for _, sample := range golden.Samples(t, "keys", Format, create) {
		dir := t.TempDir()
		must.Succeed(t, os.WriteFile(filepath.Join(dir, keysFile), sample, 0o600))
		var got string
		must.Get(Unlock(dir, "a passphrase of old", &got))(t).Close()
		if got != "its keys" {
			t.Errorf("it has %q", got)
		}
	}
}

func openIndex(t testing.TB, dir string) *Index {
	x := must.Get((&Folder{dir: dir}).OpenIndex([32]byte{1}))(t)
	t.Cleanup(func() { x.Close() })
	return x
}

func idOf(n int) (id lanternpost.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(n)*0x9e3779b97f4a7c15)
	return id
}

func update(x *Index, n int, pages ...[]string) Update {
	u := Update{Row: x.List(Row{Summary: filing.Summary{ID: idOf(n), Active: time.Unix(int64(n), 0), Entries: n, Preview: []byte(fmt.Sprintf("%.160s", pages[0][0]))}}), State: make([]byte, 200)}
	for _, texts := range pages {
		u.Pages = append(u.Pages, Page{[]byte(strings.Join(texts, "|")), texts})
	}
	return u
}

func find(t testing.TB, x *Index, typed string, enough int, limit time.Duration) (found []int, pages int) {
	after := filing.Place{Active: math.MaxInt64}
	for {
		rows, stopped, err := x.Find(x.Rows(after, func(filing.Filing) bool { return true }), search.Parse(typed), enough, time.Now().Add(limit))
		must.Succeed(t, err)
		pages++
		for _, r := range rows {
			found = append(found, r.Entries)
		}
		if stopped == nil || len(found) > enough {
			return found, pages
		}
		after = stopped.Place()
	}
}

func TestWhatIsWrittenIsFoundAfterARestart(t *testing.T) {
	dir := t.TempDir()
	x := openIndex(t, dir)
	must.Succeed(t, x.Write(Batch{Remnants: map[string][]byte{"harbour": []byte("pin")}, Updates: []Update{
		update(x, 1, []string{"Peña's invoices", "for the harbour"}, []string{"were bribes"}),
		update(x, 2, []string{"the harbour invoice"}),
		update(x, 3, []string{"nothing"}, []string{"of the harbour"}),
	}}))
	must.Succeed(t, x.Write(Batch{Updates: []Update{update(x, 3, []string{"a restore cut it"})}}))
	x.Close()
	if bytes.Contains(must.Get(os.ReadFile(x.path))(t), []byte("harbour")) {
		t.Error("the file has a word in the clear")
	}
	if _, err := (&Folder{dir: dir}).OpenIndex([32]byte{2}); !errors.Is(err, ErrDamaged) {
		t.Errorf("another key gave %v", err)
	}
	x = openIndex(t, dir)
	for typed, want := range map[string][]int{
		"harbour": {2, 1}, "invoice pena": {1}, `brib* "the harbour"`: {1}, `"harbour invoice"`: {2}, `"invoices for"`: nil, "restore": {3}, idOf(3).String(): {3},
	} {
		if got, _ := find(t, x, typed, 50, time.Hour); !slices.Equal(got, want) {
			t.Errorf("%s finds %v, not %v", typed, got, want)
		}
	}
	_, pages, err := x.Read(x.Row(idOf(1)))
	if got := fmt.Sprintf("%s %v %s", pages, err, must.Get(x.Remnant("harbour"))(t)); got != "[Peña's invoices|for the harbour were bribes] <nil> pin" {
		t.Error(got)
	}
}

func TestASearchThatRunsOutOfTimeGoesOnWhereItStopped(t *testing.T) {
	x := openIndex(t, t.TempDir())
	var b Batch
	var want []int
	for n := 3 * stride * runtime.GOMAXPROCS(0); n > 0; n-- {
		b.Updates = append(b.Updates, update(x, n, []string{fmt.Sprint("word", n%3)}))
		if n%3 == 1 {
			want = append(want, n)
		}
	}
	must.Succeed(t, x.Write(b))
	if got, pages := find(t, x, "word1", math.MaxInt, -time.Second); !slices.Equal(got, want) || pages != 3 {
		t.Errorf("%d pages found %d of %d", pages, len(got), len(want))
	}
}

func TestScrubbingLeavesNothingOfADeletedConversation(t *testing.T) {
	x := openIndex(t, t.TempDir())
	must.Succeed(t, x.Write(Batch{Updates: []Update{update(x, 1, []string{strings.Repeat("gone ", 9000)}), update(x, 2, []string{"kept"})}}))
	var value []byte
	x.view(func(tx *bbolt.Tx) error {
		value = slices.Clone(tx.Bucket([]byte(pageTable)).Get(pageKey(1, 0))[30000:30064])
		return nil
	})
	must.Succeed(t, x.Write(Batch{Deleted: []*Row{x.Unlist(idOf(1))}}))
	for _, due := range []time.Duration{-time.Hour, time.Hour} {
		must.Succeed(t, x.Scrub(time.Now().Add(due)))
		if left := bytes.Contains(must.Get(os.ReadFile(x.path))(t), value); left != (due < 0) {
			t.Errorf("after scrubbing what is older than %v, the file has it: %v", -due, left)
		}
	}
	if got, _ := find(t, x, "kept", 50, time.Hour); len(got) != 1 {
		t.Errorf("the copy finds %v", got)
	}
}

// Each conversation has five entries of fifty words, from a vocabulary of 50,000 by Zipf's law. Three have an apostrophe, and so two wordings.
func BenchmarkHundredThousand(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 2, 49_999)
	words := make([]string, 50_000)
	for i := range words {
		for range 3 + random.IntN(6) {
			words[i] += string(rune('a' + random.IntN(25)))
		}
	}
	dir := b.TempDir()
	x := openIndex(b, dir)
	var writing time.Duration
	for thousand := range 100 {
		var batch Batch
		for n := range 1000 {
			texts := make([]string, 5)
			for i := range 5 * 50 {
				texts[i%5] += words[zipf.Uint64()] + " "
			}
			for i := range 3 {
				texts[i] += "isn't"
			}
			batch.Updates = append(batch.Updates, update(x, thousand*1000+n+1, texts))
		}
		began := time.Now()
		must.Succeed(b, x.Write(batch))
		writing += time.Since(began)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.Logf("writing took %v; the file has %d MB, and the heap %d MB", writing, must.Get(os.Stat(x.path))(b).Size()>>20, memory.HeapAlloc>>20)
	b.Run("open", func(sub *testing.B) {
		for sub.Loop() {
			x.Close()
			x = openIndex(b, dir)
		}
	})
	b.Run("every row", func(b *testing.B) {
		for b.Loop() {
			for range x.Rows(filing.Place{Active: math.MaxInt64}, func(filing.Filing) bool { return true }) {
			}
		}
	})
	for _, s := range [][2]string{
		{"common word", words[0]}, {"absent word", "zebra"}, {"absent prefix", "zeb*"},
		{"absent phrase of common words", `"` + strings.Join(words[:8], " ") + `"`}, {"common word and absent phrase", words[0] + ` "a zebra"`},
	} {
		b.Run(s[0], func(b *testing.B) {
			for b.Loop() {
				find(b, x, s[1], 50, time.Hour)
			}
		})
	}
}

func TestAFileThatIsDamagedSaysSo(t *testing.T) {
	f := &Folder{dir: t.TempDir()}
	x := must.Get(f.OpenIndex([32]byte{1}))(t)
	must.Succeed(t, x.Write(Batch{Updates: []Update{{Row: x.List(Row{}), State: make([]byte, 200_000)}}}))
	must.Succeed(t, x.Close())
	good := must.Get(os.ReadFile(x.path))(t)
	head := good[:2*os.Getpagesize()]
	for name, damaged := range map[string][]byte{"cut short": head, "zeros": make([]byte, len(good)), "overwritten": slices.Concat(head, bytes.Repeat([]byte{0xaa}, len(good)))} {
		f.dir = t.TempDir()
		must.Succeed(t, os.WriteFile(filepath.Join(f.dir, indexFile), damaged, 0o600))
		if _, err := f.OpenIndex([32]byte{1}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnIndexOfEarlierWordsIsMigrated(t *testing.T) {
	dir := t.TempDir()
	x := openIndex(t, dir)
	var b Batch
	for n := range pagesPerMigration + 2 {
		b.Updates = append(b.Updates, update(x, n+1, []string{"unused"}))
	}
	must.Succeed(t, x.Write(b))
	must.Succeed(t, x.update(func(tx *bbolt.Tx) (err error) {
		for _, u := range b.Updates { // as 5bf3af76 flattened "O'Brien: 020 7946 0958" and "ユーザーID"
			phrases := " o brien 020 7946 0958 \n obrien 020 7946 0958 \n o-brien 020 7946 0958 \n ユ ー サ ーid \n"
			err = errors.Join(err, put(tx, x.encrypt(phraseTable, pageKey(u.Row.slot, 0), []byte(phrases))))
		}
		return errors.Join(err, tx.Bucket([]byte(noteTable)).Delete(wordsKey))
	}))
	x.Close()
	x = openIndex(t, dir)
	for _, typed := range []string{"02079460958", "ID", "brien", `"O'Brien 020"`} {
		if found, _ := find(t, x, typed, math.MaxInt, time.Minute); len(found) != len(b.Updates) {
			t.Errorf("%s finds %d", typed, len(found))
		}
	}
}
