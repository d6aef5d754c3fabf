package lanternpost

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost/internal/format"
)

func TestAnEarlierSendingThatIsCancelledKeepsTheWarningOfTheLast(t *testing.T) {
	t.Parallel()
	service := testservice.Start(t, testnet.Options{}, intake.Config{})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	must.Succeed(t, c.update(ctx, func(s *step) error {
		s.append(&Entry{Kind: Upload, Document: &Document{Hash: Hash{1}, Verdict: Damaged}}, time.Now())
		return s.inheritCancellations([]Entry{{Document: &Document{Hash: Hash{1}, Cancelled: true, MayHaveArrived: true}}})
	}))
	if d := must.Get(c.History(ctx))(t)[0].Document; !d.Cancelled || !d.MayHaveArrived {
		t.Errorf("it is %+v", d)
	}
}

// The last has no turn until the newsroom has answered another, which it does later than a farewell lasts.
func TestVoidingWaitsForTheWithdrawalsThatHaveNoTurnYet(t *testing.T) {
	t.Parallel()
	const withdrawals = format.MaxUploads + 1
	var awake atomic.Bool
	var answered sync.Map
	answer := func(tx *wick.Tx) (err error) {
		for _, st := range tx.Status().Streams {
			if st.Class == wick.Bulk && st.Written == 0 && awake.Load() {
				answered.Store(st.ID, true)
				_, failure := tx.Write(st.ID, format.Encode(format.Receipt{Verdict: format.Verdict(Declined)}))
				err = errors.Join(err, failure, tx.CloseWrite(st.ID))
			}
		}
		return err
	}
	service := testservice.Start(t, testnet.Options{}, intake.Config{
		Handle: answer,
		Answer: func(tx *wick.Tx, _ []byte) ([]byte, error) { return nil, answer(tx) },
	})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	must.Succeed(t, c.update(ctx, func(s *step) error {
		for position := range withdrawals {
			s.append(&Entry{Kind: Upload, Document: &Document{Hash: Hash{1}, Verdict: Damaged, Cancelled: true}}, time.Now())
			s.withdraw(position)
		}
		return nil
	}))
	go func() {
		c.choose(ctx, format.Void) // if it fails, so does Void
		time.Sleep(2 * farewell)
		awake.Store(true)
		service.Nodes[0].Call(ctx, c.Session().ID(), nil)
	}()
	must.Succeed(t, c.Void(ctx))
	heard := 0
	for range answered.Range {
		heard++
	}
	if heard != withdrawals {
		t.Errorf("the newsroom has answered %d withdrawals", heard)
	}
}
