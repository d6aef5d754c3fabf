package archive_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// BenchmarkFill times how long a lone desk takes to fill an emptied folder from another.
func BenchmarkFill(b *testing.B) {
	for _, size := range []int{4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { benchmarkFill(b, 2000, size) })
	}
}

func benchmarkFill(b *testing.B, parts, size int) {
	ctx := b.Context()
	emptied := b.TempDir()
	room := rig.Start(b, 1, 0, newsroom.Config{Archive: archive.Mirror(archive.Folder(b.TempDir()), archive.Folder(emptied))}).Rooms[0]
	must.Succeed(b, room.Archive().Claim(ctx))
	var g errgroup.Group
	g.SetLimit(32)
	for i := range parts {
		g.Go(func() error {
			key, err := room.Archive().Keep(ctx, make([]byte, size))
			if err != nil {
				return err
			}
			return room.Node().Swap(ctx, intake.Entry{Key: fmt.Sprint("kept/", i), Value: key[:]})
		})
	}
	must.Succeed(b, g.Wait())
	go room.Archive().Scrub(ctx, archive.Keeper{Prefix: "kept/", Key: func(e intake.Entry) archive.Key { return archive.Key(e.Value) }}, 100*time.Millisecond)
	filling := func() bool { return strings.Contains(strings.Join(room.Troubles(), ""), "filled") }
	b.SetBytes(int64(parts * size))
	for b.Loop() {
		must.Succeed(b, os.Rename(emptied, b.TempDir()+"/aside"))
		testnet.Eventually(b, "the alarm", filling)
		testnet.Eventually(b, "the end", func() bool { return !filling() })
	}
	b.ReportMetric(float64(parts*b.N)/b.Elapsed().Seconds(), "parts/s")
}
