package editor

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/sealing"
)

var conversations = flag.Int("conversations", 2000, "in BenchmarkInbox")

func benchWorld(b *testing.B) *laptop {
	w := unsealed(b)
	mara := w.laptop("mara")
	w.name(mara)
	return mara.join().awaitReady()
}

// BenchmarkReply has scripts write through a program to a real desk, each in a conversation of its own.
func BenchmarkReply(b *testing.B) {
	mara := benchWorld(b)
	var sources []*rig.Source
	for range 32 {
		s := mara.tip(0, "tip")
		s.Close()
		sources = append(sources, s)
	}
	for _, writers := range []int{1, 32} {
		b.Run(fmt.Sprint(writers, " at once"), func(b *testing.B) {
			took := make([]time.Duration, b.N)
			var next atomic.Int64
			var all sync.WaitGroup
			for _, s := range sources[:writers] {
				all.Go(func() {
					for i := int(next.Add(1)); i <= b.N; i = int(next.Add(1)) {
						began := time.Now()
						mara.reply(s, strings.Repeat("words ", 50))
						took[i-1] = time.Since(began)
					}
				})
			}
			all.Wait()
			slices.Sort(took)
			b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// A stocked desk has its conversations in memory, and the accounts and keys of a real one.
type stocked struct {
	Desks
	logs []filing.Log
}

func (*stocked) Masthead(context.Context) (m lanternpost.Masthead, _ error) { return m, nil }

func (s *stocked) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	if cursor != "" {
		when.Sleep(ctx, time.Second)
		return filing.Changes{Cursor: cursor}, nil
	}
	census := filing.Changes{Cursor: "done", Begins: true, Ends: true}
	for _, l := range s.logs {
		census.Changed = append(census.Changed, filing.Changed{ID: l.Summary.ID, Stamp: l.Stamp, Active: l.Summary.Place().Active})
	}
	return census, nil
}

func (s *stocked) Logs(_ context.Context, wanted []filing.From) (logs []filing.Log, _ error) {
	for _, from := range wanted {
		logs = append(logs, s.logs[binary.BigEndian.Uint32(from.ID[:])])
	}
	return logs, nil
}

func (s *stocked) Look(_ context.Context, at screens.Looking) (*screens.Conversation, error) {
	l := s.logs[binary.BigEndian.Uint32(at.ID[:])]
	return &screens.Conversation{Row: screens.Row{Summary: l.Summary}, Items: l.Entries}, nil
}

// invent returns three messages and two replies, each of fifty words by Zipf's law.
func (l *laptop) invent(n int, words []string) filing.Log {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, uint64(n))), 1.1, 2, uint64(len(words)-1))
	log := filing.Log{Stamp: 1, Summary: filing.Summary{ID: lanternpost.ID{15: 1}, Opened: time.Now(), Active: time.Unix(int64(n), 0), Entries: 5, Arrived: 3, Keyed: true}}
	binary.BigEndian.PutUint32(log.Summary.ID[:], uint32(n))
	trust := &l.program.keyring.Load().Trust
	ends := []*sealing.Thread{sealing.NewThread(sealing.NewSeed().Keys(), sealing.Source, [16]byte{}, nil), sealing.NewThread(l.program.me, sealing.Editor, log.Summary.ID, nil)}
	for i := range 5 {
		text := []byte([]string{"It's ", ""}[i%2])
		for range 50 {
			text = append(append(text, words[zipf.Uint64()]...), ' ')
		}
		kind := lanternpost.Kind(i % 2)
		s := must.Get(ends[i%2].Seal(trust, sealing.Entry{ID: sealing.EntryID(i + 1), Kind: kind.Sealed(), Body: text}))(l.t)[0]
		for _, end := range ends {
			end.Take(trust, s.Letter)
		}
		log.Entries = append(log.Entries, lanternpost.Entry{Position: i, Kind: kind, EntryID: lanternpost.EntryID(i + 1), Format: lanternpost.SealedBody, Text: s.Entry.Body})
	}
	return log
}

func heap() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

// BenchmarkInbox has a program catch up over HTTP, and then times its API. A search is followed to its last page, or its first match.
func BenchmarkInbox(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	words := make([]string, 50_000)
	for i := range words {
		for range 3 + random.IntN(6) {
			words[i] += string(rune('a' + random.IntN(25)))
		}
	}
	mara := benchWorld(b)
	desk := &stocked{Desks: mara.desks.Desks}
	for n := range *conversations {
		desk.logs = append(desk.logs, mara.invent(n, words))
	}
	handler := remote.Handler(desk, desk)
	server := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(w, r.WithContext(mara.context())) }))
	b.Cleanup(server.Close)
	for _, start := range []string{"the first start", "a later start"} {
		mara.stop()
		mara.program = nil
		mara.desks.Desks = remote.NewClient(new(http.Transport), []string{server.URL})
		before := heap()
		began := time.Now()
		mara.start()
		mara.keys()
		eventually(b.Context(), time.Hour, func() bool { return mara.program.checkReady(mara.program.keyring.Load()) == nil })
		b.Logf("%s took %v and %d MB of heap; the index has %d MB", start, time.Since(began), (heap()-before)>>20, must.Get(os.Stat(filepath.Join(mara.dir, "index")))(b).Size()>>20)
	}
	for _, c := range [][2]string{
		{"inbox", "?"}, {"conversation", "/" + desk.logs[7].Summary.ID.String() + "?"}, {"common word", "?q=" + words[0]}, {"absent word", "?q=ezra"}, {"absent prefix", "?q=ez*"},
		{"absent phrase of common words", "?q=" + url.QueryEscape(`"`+strings.Join(words[:8], " ")+`"`)}, {"common word and absent phrase", "?q=" + url.QueryEscape(words[0]+` "a zebra"`)},
	} {
		b.Run(c[0], func(b *testing.B) {
			for b.Loop() {
				var page struct {
					Conversations []any
					Next          string
				}
				for more := true; more; more = page.Next != "" && len(page.Conversations) == 0 {
					must.Succeed(b, json.Unmarshal(mara.call(200, "GET", "/api/conversations"+c[1]+"&after="+page.Next, nil), &page))
				}
			}
		})
	}
}
