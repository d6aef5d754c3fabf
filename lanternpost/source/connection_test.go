package source

import (
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

// An earlier release's desk fails a session whose hello it cannot read. That must not suggest that someone has the codename.
func TestASessionThatFailsAtItsHelloIsCalledNotTaken(t *testing.T) {
	virtual.Test(t, testASessionThatFailsAtItsHelloIsCalledNotTaken)
}

func testASessionThatFailsAtItsHelloIsCalledNotTaken(t *testing.T) {
	ctx := testservice.Context(t)
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		if status := tx.Status(); len(status.Streams) > 0 && status.State != wick.Failed {
			tx.Abort("malformed")
		}
		return nil
	}})
	for _, returns := range []bool{false, true} {
		c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source(), Return: returns}))(t)
		said, _ := Describe(words.English, c.WaitReady(ctx))
		status := c.Status(ctx)
		shown := connection(words.English, status.Session, status.Err)
		if want := notTaken.In(words.English); said != want || shown.Advice != want || !shown.Over {
			t.Errorf("it says %q, and shows %+v", said, shown)
		}
		c.Close()
	}
}
