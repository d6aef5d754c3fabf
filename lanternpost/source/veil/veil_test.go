package veil

import (
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

// The newsroom sends a return elsewhere, fails it there, and welcomes the next. A proxy stands in for the watcher.
func TestANewsroomCannotMakeAConstantSourceDialAgain(t *testing.T) {
	t.Parallel()
	var welcoming atomic.Bool
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || streams[0].Written > 0 {
			return nil
		}
		var answer format.Frame = format.Elsewhere{}
		if welcoming.Load() {
			answer = format.Welcome{Conversation: [16]byte{1}}
		}
		_, err := tx.Write(streams[0].ID, format.Encode(answer))
		return err
	}})
	ctx := testservice.Context(t)
	watcher := proxytest.Start(t)
	r := &Route{Network: service.Network, Proxy: watcher.URL}
	defer r.HangUp()
	terms := r.Terms(service.Address, lanternpost.Secret{1}, true)
	comeBack := func() error {
		c := must.Get(r.Open(ctx, terms, Visit{Dir: t.TempDir(), Return: true}))(t)
		defer c.Close()
		return c.WaitReady(ctx)
	}
	if err := comeBack(); err == nil {
		t.Fatal("the first return was not failed")
	}
	welcoming.Store(true)
	must.Succeed(t, comeBack())
	dialled := watcher.Asked()
	if len(slices.Compact(slices.Sorted(slices.Values(dialled)))) < len(dialled) {
		t.Errorf("three sessions dialled %v", dialled)
	}

	r.HangUp()
	must.Succeed(t, comeBack())
	if len(watcher.Asked()) == len(dialled) {
		t.Error("the person could not hang up")
	}
}

func TestNothingElseOfASourcesDials(t *testing.T) {
	const dials = `wick\.Dial|lanternpost\.Open|net\.(Dial|Lookup|Resolve)|http\.(Get|Head|Post|Client|DefaultClient|NewRequest)\b|os/exec`
	grep := exec.CommandContext(t.Context(), "grep", "-rlE", "--include=*.go", "--exclude=*_test.go", dials,
		"source", "metadata", "words", "../cmd/lanternpost", "../cmd/lanternpost-wasm")
	grep.Dir = "../.."
	if found := strings.TrimSpace(string(must.Get(grep.Output())(t))); found != "source/veil/veil.go" {
		t.Errorf("these can reach the network:\n%s", found)
	}
}
