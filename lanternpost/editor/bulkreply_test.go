package editor

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/pressure"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
)

var killSeeds = flag.Int("kill-seeds", 8, "in TestABulkReplyReachesEachSourceOnce")

// A killer stands before the desks, and kills the program at one of the moments before or after a desk files a message.
// It then keeps the file of keys as the disk had it, and lets nothing more through. Until then it loses some calls and answers.
type killer struct {
	Desks
	keysFile string

	mu      sync.Mutex
	dice    *rand.Rand
	moments int // until the kill; negative if there is to be none
	keys    []byte
	ids     map[string]lanternpost.ID
}

func (k *killer) passes() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.moments == 0 && k.keys == nil {
		k.keys, _ = os.ReadFile(k.keysFile)
	}
	k.moments--
	return k.keys == nil && k.dice.IntN(8) > 0
}

func (k *killer) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	if !k.passes() {
		return nil, errSilent
	}
	positions, err := k.Desks.Submit(ctx, s)
	k.mu.Lock()
	k.ids[s.Messages[0].ID] = s.ID
	k.mu.Unlock()
	if !k.passes() {
		return nil, errSilent
	}
	return positions, err
}

func (k *killer) arm(moments int) (keys []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	keys = k.keys
	k.keys = nil
	k.moments = moments
	return keys
}

func (k *killer) hasKilled() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.keys != nil
}

type bulkJSON struct {
	ID          string
	Total, Sent int
	Done        bool
	Missed      []struct {
		ID      lanternpost.ID
		Why     string
		Perhaps bool
	}
}

func (l *laptop) bulk(method, path string, body any) (b bulkJSON) {
	l.t.Helper()
	status := map[string]int{"POST": 202, "GET": 200, "DELETE": 200}[method]
	must.Succeed(l.t, json.Unmarshal(l.call(status, method, "/api/replies"+path, body), &b))
	return b
}

func (l *laptop) awaitBulk(id string) (b bulkJSON) {
	l.t.Helper()
	l.awaits("the bulk reply ends", func() bool {
		b = l.bulk("GET", "/"+id, nil)
		return b.Done
	})
	return b
}

func (w *world) copies(s *rig.Source, text string) (n int) {
	for _, e := range must.Get(s.History(w.t.Context()))(w.t) {
		if string(e.Text) == text {
			n++
		}
	}
	return n
}

// However often the program is killed, each source gets one copy. If the editor stops it, the report is still true.
func TestABulkReplyReachesEachSourceOnce(t *testing.T) {
	virtual.Test(t, testABulkReplyReachesEachSourceOnce)
}

func testABulkReplyReachesEachSourceOnce(t *testing.T) {
	w := unsealed(t)
	mara := w.laptop("mara")
	mara.stop()
	k := &killer{Desks: mara.desks.Desks, keysFile: filepath.Join(mara.dir, "keys"), dice: rand.New(rand.NewPCG(0, 0)), moments: -1, ids: map[string]lanternpost.ID{}}
	mara.desks.Desks = k
	mara.start()
	w.name(mara)
	mara.join().awaitReady()
	var sources []*rig.Source
	var ids []lanternpost.ID
	for range 9 {
		sources = append(sources, w.tip(0, "tip"))
		ids = append(ids, sources[len(sources)-1].ID)
	}
	mara.lists("", slices.Repeat([]string{"tip"}, len(ids))...)

	reports := map[string]bulkJSON{}
	for seed := range *killSeeds {
		dice := rand.New(rand.NewPCG(1, uint64(seed)))
		text := fmt.Sprint("thank you, ", seed)
		request := object{"id": text, "text": text, "conversations": ids}
		k.arm(dice.IntN(2 * len(ids)))
		id := mara.bulk("POST", "", request).ID
		stops := seed%2 == 1
		for {
			w.awaits("a kill, or the end", func() bool { return k.hasKilled() || mara.bulk("GET", "/"+id, nil).Done })
			if !k.hasKilled() {
				break
			}
			mara.stop()
			must.Succeed(t, os.WriteFile(k.keysFile, k.arm(dice.IntN(4*len(ids))), 0o600))
			if dice.IntN(2) == 0 {
				must.Succeed(t, os.Remove(filepath.Join(mara.dir, "index")))
			}
			mara.start()
			if stops {
				must.Succeed(t, mara.program.CloseBulkReply(id))
			}
			mara.awaitReady()
			mara.bulk("POST", "", request) // as a script would that had no answer
		}
		k.arm(-1)
		reports[text] = mara.bulk("GET", "/"+id, nil)
		if !stops && reports[text].Sent != len(ids) {
			t.Errorf("seed %d: %+v", seed, reports[text])
		}
	}

	last := mara.bulk("POST", "", object{"id": "last", "text": "last", "conversations": ids})
	mara.awaitBulk(last.ID)
	for _, s := range sources {
		w.hears(s, "last")
		for text, report := range reports {
			least := 1
			most := 1
			for _, missed := range report.Missed {
				if missed.ID == s.ID && missed.Perhaps {
					least = 0
				} else if missed.ID == s.ID {
					least = 0
					most = 0
				}
			}
			if n := w.copies(s, text); n < least || n > most {
				t.Errorf("%s has %d copies of %q, and the report is %+v", s.ID, n, text, report)
			}
		}
		filed := map[string]bool{}
		for _, e := range w.history(s)[1:] {
			if filed[e.ID] || k.ids[e.ID] != s.ID {
				t.Errorf("the id %q is not this copy's alone", e.ID)
			}
			filed[e.ID] = true
		}
	}
}

func TestABulkReplySaysWhoIsLeftOut(t *testing.T) { virtual.Test(t, testABulkReplySaysWhoIsLeftOut) }

func testABulkReplySaysWhoIsLeftOut(t *testing.T) {
	w, mara := sealed(t)
	ticked := w.tip(0, "one")
	unticked := w.tip(0, "two")
	deleted := w.tip(0, "three")
	void := w.tip(0, "four")
	must.Succeed(t, void.Void(t.Context()))
	mara.awaits("the voiding", func() bool { return strings.Contains(string(mara.call(200, "GET", path(void), nil)), `"void":true`) })
	mara.lists("", "four", "one", "three", "two")
	inbox := mara.browse("/")
	picks := slices.DeleteFunc(valuesIn(inbox, "id"), func(pick string) bool { return strings.HasPrefix(pick, unticked.ID.String()) })
	_, page := mara.submit("POST", "/bulk", url.Values{"do": {"reply"}, "all": {"on"}, "id": picks, "shown": valuesIn(inbox, "shown"), "drawn": valuesIn(inbox, "drawn")})
	for _, want := range []string{"Reply to 2 sources", "voided", "no tick"} {
		if !strings.Contains(page, want) {
			t.Fatalf("no %q in %s", want, page)
		}
	}

	mara.call(204, "DELETE", path(deleted)+"?version="+mara.version(deleted), nil)
	form := url.Values{"id": valuesIn(page, "id"), "to": valuesIn(page, "to"), "text": {"<b>thanks</b>"}}
	location, _ := mara.submit("POST", "/replies", form)
	if again, _ := mara.submit("POST", "/replies", form); again != location {
		t.Errorf("a second press leads to %s, and the first to %s", again, location)
	}
	if b := mara.awaitBulk(strings.TrimPrefix(location, "/replies/")); b.Sent != 1 || len(b.Missed) != 1 || b.Missed[0].ID != deleted.ID || b.Missed[0].Perhaps {
		t.Errorf("the report is %+v", b)
	}
	if page := mara.browse(location); !strings.Contains(page, "&lt;b&gt;thanks") || !strings.Contains(mara.browse("/"), location) {
		t.Errorf("the inbox does not lead to the report, or that is %s", page)
	}

	// An editor who doubts that it went begins again, with more rows.
	again := mara.bulk("POST", "", object{"id": "again", "text": "<b>thanks</b>", "conversations": []lanternpost.ID{ticked.ID, unticked.ID, unticked.ID, void.ID}})
	if b := mara.awaitBulk(again.ID); b.Sent != 1 || b.Total != 3 {
		t.Errorf("the report is %+v", b)
	}
	mara.reads(ticked, "one", "<b>thanks</b>")
	mara.reads(unticked, "two", "<b>thanks</b>")
	mara.call(400, "POST", "/api/replies", object{"id": "empty", "text": " ", "conversations": []lanternpost.ID{ticked.ID}})
	mara.call(409, "POST", "/api/replies", object{"id": "again", "text": "another", "conversations": []lanternpost.ID{ticked.ID}})
}

// BenchmarkBulkReply times a reply to -conversations sources through a real desk, and a single reply before and meanwhile.
func BenchmarkBulkReply(b *testing.B) {
	mara := benchWorld(b)
	ids := make([]lanternpost.ID, *conversations)
	var tips errgroup.Group
	tips.SetLimit(32)
	for i := range ids {
		tips.Go(func() error {
			s := mara.tip(0, "tip")
			ids[i] = s.ID
			return s.Close()
		})
	}
	tips.Wait()
	other := mara.tip(0, "tip")
	mara.awaitReady()
	singles := func(while func(n int) bool) (took []time.Duration) {
		for while(len(took)) {
			began := time.Now()
			mara.reply(other, "single")
			took = append(took, time.Since(began))
			time.Sleep(10 * time.Millisecond)
		}
		slices.Sort(took)
		return took
	}
	report := func(b *testing.B, when string, took []time.Duration) {
		b.ReportMetric(took[len(took)/2].Seconds()*1000, when+"-p50-ms")
		b.ReportMetric(took[len(took)*99/100].Seconds()*1000, when+"-p99-ms")
	}
	before := singles(func(n int) bool { return n < 200 })
	measure := func(b *testing.B) {
		var meanwhile []time.Duration
		for b.Loop() {
			name := fmt.Sprint(rand.Uint64())
			id := mara.bulk("POST", "", object{"id": name, "text": name + strings.Repeat(" words", 50), "conversations": ids}).ID
			meanwhile = append(meanwhile, singles(func(n int) bool { return n%10 > 0 || !mara.bulk("GET", "/"+id, nil).Done })...)
			if sent := mara.bulk("GET", "/"+id, nil).Sent; sent != len(ids) {
				b.Fatalf("%d were sent", sent)
			}
		}
		slices.Sort(meanwhile)
		report(b, "before", before)
		report(b, "meanwhile", meanwhile)
	}
	b.Run("all have just left", measure) // so the node still expects acknowledgements of them
	time.Sleep(pressure.AwayAfter)
	b.Run("all are known to be away", measure)
}
