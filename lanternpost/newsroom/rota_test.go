package newsroom

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// A stubborn archive counts the names that it is asked to delete, and deletes none until it relents.
type stubborn struct {
	Folder
	asked   sync.Map
	names   atomic.Int64
	relents atomic.Bool
}

func (a *stubborn) Delete(ctx context.Context, name string) error {
	if _, again := a.asked.LoadOrStore(name, true); !again {
		a.names.Add(1)
	}
	if !a.relents.Load() {
		return errors.New("not now")
	}
	return a.Folder.Delete(ctx, name)
}

// A purge leaves a chore for each of a stranger's documents. It is not parallel, since it counts the process's goroutines.
func TestChoresWaitWithoutGoroutinesAndNoneHoldsUpTheRest(t *testing.T) {
	virtual.Test(t, testChoresWaitWithoutGoroutinesAndNoneHoldsUpTheRest)
}

func testChoresWaitWithoutGoroutinesAndNoneHoldsUpTheRest(t *testing.T) {
	const chores = 500
	r := &loneRoom{t: t, ctx: testservice.Context(t), service: testservice.New(t, testnet.Options{}, intake.Config{})}
	archive := &stubborn{Folder: Folder(t.TempDir())}
	r.startOn(archive)
	session := r.open(lanternpost.Secret{}, false).Session().ID()
	before := runtime.NumGoroutine()

	const method intake.SessionMethod[none, none] = "test.owe"
	method.Serve(r.node, func(tx *wick.Tx, _ none) (none, error) {
		for i := range chores {
			tx.Put(choreKey(fmt.Sprint("document-", i)), []byte(conversation.Sweep(wick.SessionID{})))
		}
		return none{}, nil
	})
	must.Get(method.Ask(r.ctx, r.node, session, none{}))(t)
	testnet.Eventually(t, "each has been tried", func() bool { return archive.names.Load() >= chores })
	testnet.Eventually(t, "they wait without goroutines", func() bool { return runtime.NumGoroutine() < before+chores/2 })

	archive.relents.Store(true)
	testnet.Eventually(t, "all are done", func() bool {
		for range r.node.Records(r.ctx, session, choreKey("")) {
			return false
		}
		return true
	})
}
