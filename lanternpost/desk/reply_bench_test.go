package desk

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pquerna/otp/totp"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// BenchmarkReply gives the processor time of a message, from the editors' program's client over HTTP/2 to three desks' disks.
// Notes take a reply's way up to the commit, and leave the mix network out of the measure. Run it with -benchtime 600x.
func BenchmarkReply(b *testing.B) {
	r := rig.Start(b, 3, 0, newsroom.Config{})
	var desks []*Desk
	for _, room := range r.Rooms {
		d := New(room, Config{Key: Key{1}, Log: slog.New(slog.DiscardHandler)})
		go d.Run(b.Context())
		desks = append(desks, d)
	}
	server := httptest.NewUnstartedServer(desks[0])
	server.EnableHTTP2 = true
	server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: maxStreams}
	server.StartTLS()
	defer server.Close()
	client := remote.NewClient(server.Client().Transport, []string{server.URL})
	invitation := must.Get(Key{1}.Invite("ada", false, time.Now()))(b)
	code := must.Get(totp.GenerateCode(secret, time.Now()))(b)
	login := must.Get(client.Join(b.Context(), screens.Joining{Invitation: invitation[len("/join/"):], Passphrase: passphrase, Secret: secret, Code: code}))(b)
	ctx := screens.WithCaller(b.Context(), screens.Caller{Token: login.Token})

	ids := make([]lanternpost.ID, 128)
	var opening sync.WaitGroup
	for i := range ids {
		opening.Go(func() {
			source := r.Begin()
			source.Close()
			ids[i] = source.ID
		})
	}
	opening.Wait()
	r.StopNetwork() // or its cover would be most of the measure
	for _, c := range []struct {
		name                   string
		conversations, writers int
		batch, before          int
	}{{"calm", 128, 16, 1, 0}, {"backlog", 128, 128, 1, 0}, {"backlog in batches", 128, 128, 12, 0}, {"long conversation", 1, 16, 1, 40_000}} {
		prepare := sync.OnceFunc(func() { writeNotes(ctx, b, client, ids[:c.conversations], 64, filing.MaxBatch, c.before, 10) })
		b.Run(c.name, func(b *testing.B) {
			prepare()
			b.ReportAllocs()
			b.ResetTimer()
			began := processorTime()
			writeNotes(ctx, b, client, ids[:c.conversations], c.writers, c.batch, b.N, 700)
			b.ReportMetric(float64((processorTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// writeNotes has each writer send a batch as soon as its last is saved.
func writeNotes(ctx context.Context, b *testing.B, client *remote.Client, ids []lanternpost.ID, writers, batch, count, size int) {
	text := bytes.Repeat([]byte("x"), size)
	var next atomic.Int64
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for i := int(next.Add(1)); (i-1)*batch < count; i = int(next.Add(1)) {
				s := screens.Submission{Target: screens.Target{ID: ids[i%len(ids)]}}
				for range batch {
					s.Messages = append(s.Messages, filing.Message{ID: rand.Text(), Text: text, Note: true})
				}
				if _, err := client.Submit(ctx, s); err != nil {
					b.Error(fmt.Errorf("batch %d: %w", i, err))
				}
			}
		})
	}
	all.Wait()
}

func processorTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
