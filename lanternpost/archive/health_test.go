package archive

import (
	"errors"
	"log/slog"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost/fanout"
)

// Each would show the other's history as lost, and a backup would have only one's.
func TestCellsWithDifferentArchivesSaySo(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	service := testservice.Start(t, testnet.Options{Cells: 3}, intake.Config{})
	shared := Folder(t.TempDir())
	var clients []*Client
	for cell, folder := range []Folder{shared, shared, Folder(t.TempDir())} {
		node := service.Nodes[cell]
		client := NewClient(folder, node, fanout.New(ctx, node), service.Configs[cell].Dir, slog.Default())
		must.Succeed(t, client.Serve())
		clients = append(clients, client)
	}
	testnet.Eventually(t, "the third cell's probe to fail", func() bool {
		must.Succeed(t, errors.Join(clients[0].probe(ctx), clients[1].probe(ctx)))
		return errors.Is(clients[2].probe(ctx), errNotShared)
	})
}

func TestOneSharedArchiveDoesNotStandForAnother(t *testing.T) {
	t.Parallel()
	shared := Folder(t.TempDir())
	must.Succeed(t, shared.Put(t.Context(), "probe-1", 0, nil))
	c := &Client{store: Mirror(shared, Folder(t.TempDir()))}
	if !must.Get(c.lacks(t.Context(), "probe-1"))(t) {
		t.Error("an archive that the other cell does not write to passes")
	}
}
