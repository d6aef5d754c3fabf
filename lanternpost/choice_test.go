package lanternpost

import (
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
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
