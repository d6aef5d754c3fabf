package terminal

import (
	"io"
	"os"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
)

func TestTheEarlierOfTwoBundlesOfOneNameCanBeCancelled(t *testing.T) {
	t.Parallel()
	v := beginTeed(t)
	go io.Copy(io.Discard, v.keys)
	var history []lanternpost.Entry
	await := func(what string, holds func() bool) {
		testnet.Eventually(t, what, func() bool {
			history, _ = v.room.History(t.Context(), v.id)
			return holds()
		})
	}
	for i := range 2 {
		dir := writeFiles(t, "a")
		must.Succeed(t, os.Truncate(dir+"/a", 30<<20))
		must.Get(v.keys.WriteString("/send " + dir + "\nyes\n"))(t)
		await("the offer", func() bool { return len(history) > i })
	}
	must.Get(v.keys.WriteString("/cancel 1-file.bundle.tar\nyes\nno\n"))(t)
	await("a cancellation", func() bool {
		return len(history) > 1 && (history[0].Document.Cancelled || history[1].Document.Cancelled)
	})
	if history[1].Document.Cancelled {
		t.Error("the later was cancelled")
	}
	must.Get(v.keys.WriteString("/quit\n"))(t)
}
