package lanternpost

import (
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost/internal/format"
)

// Each move hangs up on the gateways and dials again, which a watcher of the link sees whatever the pacing.
func TestAReturnIsSentElsewhereOnlyOnce(t *testing.T) {
	t.Parallel()
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || streams[0].Written > 0 {
			return nil
		}
		_, err := tx.Write(streams[0].ID, format.Encode(format.Elsewhere{}))
		return err
	}})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source(), Return: true}))(t)
	defer c.Close()
	if err := c.WaitReady(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("a newsroom that always says so gave %v", err)
	}
}

// It may have named keys to seal to.
func TestNoDocumentGoesUnderAMastheadThatCannotBeRead(t *testing.T) {
	t.Parallel()
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	must.Succeed(t, intake.SignCard(service.Configs[0].Key, []byte{byte(mastheadFormat.Newest + 1)}))
	service.Start()
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	_, err := c.Upload(ctx, "", "a.txt", strings.NewReader("in the clear"))
	if history := must.Get(c.History(ctx))(t); err == nil || len(history) > 0 {
		t.Errorf("it gave %v, and the history is %+v", err, history)
	}
}
