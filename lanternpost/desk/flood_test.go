package desk

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/newsroom"
)

var floodSize = flag.Int("flood", 0, "run TestOnePurgeClearsAFloodFromEveryDesk in real time, with so many sessions. The half-hour's attack had 50,000.")

func TestOnePurgeClearsAFloodFromEveryDesk(t *testing.T) {
	if *floodSize > 0 { // a desk can fall behind only in real time
		purgeFlood(t, 150, *floodSize/150)
		return
	}
	virtual.Test(t, func(t *testing.T) { purgeFlood(t, 6, 50) })
}

// purgeFlood opens some sessions on three desks, multiplies them in the spool, and purges them all.
func purgeFlood(t *testing.T, sessions, times int) {
	c := startCells(t, 1, 3, newsroom.Config{})
	window := Window{Since: time.Now().Add(-time.Minute), Until: time.Now().Add(time.Hour)}
	var g errgroup.Group
	g.SetLimit(30)
	for i := range sessions {
		dir := t.TempDir()
		g.Go(func() error { return c.floodOnce(dir, i%3) })
	}
	must.Succeed(t, g.Wait())
	c.Rewrite(func(spool *replica.Replica) { multiply(t, spool, times) })
	for node := range c.Rooms {
		c.openDesk(node)
	}
	listed := func(node int) (count int) {
		for filing, n := range c.Rooms[node].Catalogue().Tally() {
			if !filing.Aside {
				count += n
			}
		}
		return count
	}
	for node := range c.Rooms {
		testnet.Eventually(t, "all are listed", func() bool { return listed(node) == sessions*times })
	}

	began := time.Now()
	operator := Operator{URL: c.addresses[0], Key: Key{1}, Client: http.DefaultClient}
	purged := must.Get(operator.Purge(t.Context(), Purge{Window: window, Unread: true}))(t)
	t.Logf("purged %+v in %v, when the desks listed %d, %d and %d", purged, time.Since(began), listed(0), listed(1), listed(2))
	time.Sleep(time.Second)
	for node := range c.Rooms {
		if left := listed(node); left > 0 || purged.Conversations != sessions*times {
			t.Errorf("%d were purged, and desk %d still lists %d", purged.Conversations, node, left)
		}
	}
	for node := range c.Rooms {
		began := time.Now()
		c.Stop(node)
		took := time.Since(began)
		t.Logf("desk %d stopped in %v", node, took)
		if took > 10*time.Second {
			t.Error("it would have been killed")
		}
	}
}

// multiply copies every session with its box, under other IDs of the same shard.
func multiply(t *testing.T, spool *replica.Replica, times int) {
	entries, _, err := spool.Range(t.Context(), "", "", 0)
	must.Succeed(t, err)
	for _, holder := range entries {
		name, isBox := strings.CutPrefix(holder.Key, "h/")
		if !isBox {
			continue
		}
		box := must.Get(hex.DecodeString(name))(t)
		session := holder.Value
		own := slices.DeleteFunc(slices.Clone(entries), func(e replica.Entry) bool {
			return !strings.Contains(e.Key, name) && !strings.Contains(e.Key, hex.EncodeToString(session))
		})
		for range times - 1 {
			var pairs []string
			for _, id := range [][]byte{box, session} {
				other := slices.Clone(id)
				for slices.Equal(other, id) || store.ShardOf(other) != store.ShardOf(id) {
					rand.Read(other[4:12])
				}
				pairs = append(pairs, string(id), string(other), hex.EncodeToString(id), hex.EncodeToString(other))
			}
			rename := strings.NewReplacer(pairs...)
			var ops []replica.Op
			for _, e := range own {
				ops = append(ops, spool.Seal(replica.Change{Key: rename.Replace(e.Key), Value: []byte(rename.Replace(string(e.Value)))}))
			}
			must.Succeed(t, spool.Persist(t.Context(), func(ctx context.Context) error { return spool.Write(ctx, ops...) }))
		}
	}
}

// floodOnce leaves a session open. At depth 0 it says only hello, at 1 it adds a message, and at 2 the 16 empty documents that a stranger may send.
func (c *campus) floodOnce(dir string, depth int) error {
	ctx := c.t.Context()
	session, err := wick.Dial(ctx, c.Address, wick.Config{Network: c.Network, Proxy: wick.NoProxy, Dir: dir, Key: [32]byte{1}, Pacing: wick.Fast})
	if err != nil {
		return err
	}
	defer session.Close()
	var hello format.Hello
	rand.Read(hello.Proof[:])
	said := format.Encode(hello)
	if depth > 0 {
		said = format.Append(said, format.Entry{ID: 1, Kind: format.Message, Body: []byte("cheap watches")})
	}
	send := func(class wick.Class, data []byte) error {
		stream, err := session.OpenStream(ctx, class)
		if err != nil {
			return err
		}
		if _, err := stream.Write(data); err != nil {
			return err
		}
		return stream.WaitSaved(ctx)
	}
	err = send(wick.Interactive, said)
	for i := 0; i < 16 && depth > 1 && err == nil; i++ {
		err = send(wick.Bulk, format.Encode(format.Entry{ID: format.NewEntryID(), Kind: format.Document, File: &format.File{Hash: sha256.Sum256(nil)}, Body: []byte("leak.pdf")}))
	}
	return err
}

func TestEditorsAreToldThatMoreDocumentsMayWaitForAnAnswer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startCells(t, 1, 1, newsroom.Config{})
		ada := c.editor("ada", true)
		must.Succeed(t, c.floodOnce(t.TempDir(), 2))
		cards, _ := c.Rooms[0].Catalogue().Cards(newsroom.Top)
		id := slices.Collect(cards)[0].ID
		ada.await("/c/"+id.String(), "More documents may be waiting", true)
		must.Get(c.Rooms[0].Send(t.Context(), id, newsroom.Message{Text: []byte("Go on")}))(t)
		ada.await("/c/"+id.String(), "More documents may be waiting", false)
	})
}
