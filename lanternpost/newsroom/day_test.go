package newsroom

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/rigs/yesterday"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// TestLoadADay fills a cell's spools with conversations that are over, folded and packed. It then stands in for
// their part of the bucket, and makes each segment up again when it is asked for.
func TestLoadADay(t *testing.T) {
	job := yesterday.Given(t)
	spools := make([]*replica.Replica, len(job.Files))
	var all sync.WaitGroup
	for i, file := range job.Files {
		cfg := must.Get(spoolconfig.Of(must.Get(intake.LoadConfig(file))(t)))(t)
		all.Go(func() { spools[i] = must.Get(replica.Open(t.Context(), cfg))(t) })
	}
	all.Wait()
	names := loadDay(t, spools[0], job.Conversations)
	job.Era = spools[0].Era()
	for _, spool := range spools {
		must.Get(spool.Get(t.Context(), "all is applied"))(t)
	}
	for _, spool := range spools {
		all.Go(func() { spool.Close() })
	}
	all.Wait()

	bucket := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, loaded := names[path.Base(r.URL.Path)]
		if !loaded {
			http.NotFound(w, r)
			return
		}
		sealed := segmentOf(c)
		w.Write(binary.BigEndian.AppendUint32(sealed, crc32.ChecksumIEEE(sealed)))
	}))
	defer bucket.Close()
	job.Bucket = bucket.URL
	json.NewEncoder(os.Stdout).Encode(job)
	io.Copy(io.Discard, os.Stdin)
}

func segmentOf(c yesterday.Conversation) []byte {
	var p conversation.Page
	for position, text := range c.Texts() {
		p.Runs = append(p.Runs, conversation.Run{Kind: lanternpost.Kind(position % 2), Seq: position / 2, Texts: [][]byte{text}})
	}
	return new(format.DocumentKey(c.Key())).Seal(0, p.Encode())
}

// endedSession returns a conversation as its vault has it.
func endedSession(c yesterday.Conversation, active time.Time) vault.Session {
	own, id := c.IDs()
	h := head{Stage: conversation.Live, Key: c.Key(), Sharp: DayOf(active), Stamped: DayOf(active), Segments: []conversation.Segment{{End: c.Length()}}}
	h.Summary = Summary{ID: own, Opened: active.Add(-time.Hour), Active: active, Entries: c.Length(), Over: true}
	h.Lookup = own
	h.PlainEnd = h.Entries
	h.Session = id
	h.Sent = []format.Span{{First: 1 << 60, Count: 1}}
	h.Count = [4]int{(h.Entries + 1) / 2, h.Entries / 2}
	h.Arrived = h.Count[lanternpost.FromSource]
	h.Out.Saved = h.Count[lanternpost.FromEditor]
	h.Preview = bytes.Repeat([]byte("x"), 120)
	h.Read = map[string]int{"ada": h.Arrived, fmt.Sprint("editor", c%20): h.Arrived}
	h.Labels = []string{fmt.Sprint("label", c%50)}[:c%7/6]
	const maxRecent = 16
	const markSize = 20
	older := h.Out.Saved / maxRecent * maxRecent
	h.Recent = make([]byte, (h.Out.Saved-older)*markSize)
	s := vault.Session{ID: id, Tomb: []byte{byte(session.Closed)}, Records: []vault.Record{{Key: conversation.HeadKey, Value: h.Encode()}}}
	if older > 0 {
		s.Records = append(s.Records, vault.Record{Key: conversation.IDTable + "0", Value: make([]byte, older*markSize)})
	}
	return s
}

// loadDay returns the conversation that has each name in the archive.
func loadDay(t testing.TB, spool *replica.Replica, count int) map[string]yesterday.Conversation {
	var ops []replica.Op
	size := 0
	flush := func() {
		must.Succeed(t, spool.Persist(t.Context(), func(ctx context.Context) error { return spool.Write(ctx, ops...) }))
		ops = nil
		size = 0
	}
	put := func(key string, value []byte) {
		ops = append(ops, spool.Seal(replica.Change{Key: key, Value: value}))
		size += len(value)
		if size > 100<<10 { // about what a busy node writes at once
			flush()
		}
	}
	salt := []byte("salt")
	put("e/"+conversation.SaltKey, salt)
	names := map[string]yesterday.Conversation{}
	pointers := map[string][]byte{}
	last := map[string]vault.Vault{} // of each shard. The IDs rise, so a session always belongs in that.
	began := time.Now()
	for c := range yesterday.Conversation(count) {
		s := endedSession(c, began.Add(-day+day/time.Duration(count)*time.Duration(c)))
		v := last[vault.Last(s.ID).Key]
		v.Key = vault.Last(s.ID).Key
		v.Add(s)
		for _, change := range v.Changes() {
			if change.Key == v.Key {
				last[change.Key] = must.Get(vault.Parse(replica.Entry{Key: change.Key, Value: change.Value}))(t)
			} else {
				put(change.Key, change.Value)
			}
		}
		own, _ := c.IDs()
		pointers[conversation.PointerKey(salt, own)] = slices.Concat(pointers[conversation.PointerKey(salt, own)], own[:], s.ID[:])
		names[Key(c.Key()).Name()] = c
	}
	for _, v := range last {
		put(v.Key, v.Changes()[0].Value)
	}
	for key, places := range pointers {
		put("e/"+key, places)
	}
	flush()
	return names
}
