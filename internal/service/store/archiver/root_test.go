package archiver_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
)

// askKeeper runs what a desk would, and returns all that the desk was sent, the rest of its output, and the keeper's refusal.
func askKeeper(k *archiver.Keeper, desk func(archivelog.Root, io.Writer)) (sent, rest string, refusal error) {
	output, out := io.Pipe()
	in, input := io.Pipe()
	var all, passed bytes.Buffer
	served := make(chan error)
	go func() {
		err := k.Serve(output, io.MultiWriter(&all, input), &passed)
		input.Close()
		output.Close()
		served <- err
	}()
	desk(archiver.RemoteRoot(secret.Address(), 0, in, out), out)
	out.Close()
	refusal = <-served
	return all.String(), passed.String(), refusal
}

func TestARestoreNeedsTheRootOnlyToAnswer(t *testing.T) {
	virtual.Test(t, testARestoreNeedsTheRootOnlyToAnswer)
}

func testARestoreNeedsTheRootOnlyToAnswer(t *testing.T) {
	c := newCell(t, 1, twoArchives())
	c.write()
	time.Sleep(20 * time.Second)
	c.stop()
	next := c.successor(1, c.archives...)
	cfg := next.nodes[0].cfg
	k := &archiver.Keeper{Seed: [32]byte{7}, Span: time.Hour, MayClaim: true}
	_, rest, refusal := askKeeper(k, func(root archivelog.Root, out io.Writer) {
		io.WriteString(out, "Rebuilding")
		restore := func(ctx context.Context, stream io.Reader) error { return replica.Restore(ctx, cfg, stream) }
		must.Get(archiver.Recover(patient(t), cfg, archiver.Order{Secret: root, Mode: archivelog.Restore, Restore: restore}))(t)
		io.WriteString(out, ", done.\n")
	})
	must.Succeed(t, refusal)
	if rest != "Rebuilding, done.\n" || k.Claimed.Number != 1 || k.Until.Sub(k.From) < 19*time.Second {
		t.Errorf("it passes on %q, and has answered %+v", rest, k)
	}
	next.start()
	c.judge(next, c.confirmed(always))
}

func TestTheRootAnswersNoMoreThanOneRestoreNeeds(t *testing.T) {
	enc := bytes.Repeat([]byte{9}, 32)
	first := archivelog.Object{Time: 1_800_000_000}
	claim := func(number uint64) func(archivelog.Root) error {
		return func(root archivelog.Root) error {
			_, err := root.Sign(archivelog.Era{Number: number})
			return err
		}
	}
	open := func(o archivelog.Object) func(archivelog.Root) error {
		return func(root archivelog.Root) error {
			_, err := root.PartKey(o, enc)
			return err
		}
	}
	for name, c := range map[string]struct {
		keeper        archiver.Keeper
		first, second func(archivelog.Root) error
		refusal       string
	}{
		"an old part":            {archiver.Keeper{}, open(first), open(archivelog.Object{Time: first.Time - 3601}), "--span"},
		"another cluster's":      {archiver.Keeper{}, open(first), open(archivelog.Object{Time: first.Time, Era: archivelog.Era{Number: 1}}), "second cluster"},
		"a claim in a rehearsal": {archiver.Keeper{}, open(first), claim(1), "claim"},
		"a second claim":         {archiver.Keeper{MayClaim: true}, claim(1), claim(2), "claim"},
	} {
		c.keeper.Seed = [32]byte{7}
		c.keeper.Span = time.Hour
		sent, _, refusal := askKeeper(&c.keeper, func(root archivelog.Root, _ io.Writer) {
			must.Succeed(t, c.first(root))
			if c.second(root) == nil {
				t.Errorf("%s is answered", name)
			}
		})
		if refusal == nil || !strings.Contains(refusal.Error(), c.refusal) || strings.Count(sent, "Value") != 1 {
			t.Errorf("%s: the refusal is %v, after %q", name, refusal, sent)
		}
	}
	renamed := first
	renamed.Time++
	if bytes.Equal(must.Get(secret.PartKey(first, enc))(t), must.Get(secret.PartKey(renamed, enc))(t)) {
		t.Error("a part's key does not depend on its name, so an old part could be asked for by a new one")
	}
}
