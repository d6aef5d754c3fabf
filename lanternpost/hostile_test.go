package lanternpost

import (
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/format"
)

// Each move hangs up on the gateways and dials again, which a watcher of the link sees whatever the pacing.
func TestAReturnIsSentElsewhereOnlyAFewTimes(t *testing.T) {
	virtual.Test(t, testAReturnIsSentElsewhereOnlyAFewTimes)
}

func testAReturnIsSentElsewhereOnlyAFewTimes(t *testing.T) {
	var sent atomic.Int32
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || streams[0].Written > 0 {
			return nil
		}
		tx.OnSaved(func() { sent.Add(1) })
		_, err := tx.Write(streams[0].ID, format.Encode(format.Elsewhere{}))
		return err
	}})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source(), Return: true}))(t)
	defer c.Close()
	if err := c.WaitReady(ctx); err == nil || ctx.Err() != nil || sent.Load() > 4 {
		t.Errorf("a newsroom that always says so gave %v, after %d sessions", err, sent.Load())
	}
}

// A cell that has yet to hear of the latest charter has not asked every other.
func TestADenialUnderAnOlderCharterIsAskedAgain(t *testing.T) {
	virtual.Test(t, testADenialUnderAnOlderCharterIsAskedAgain)
}

func testADenialUnderAnOlderCharterIsAskedAgain(t *testing.T) {
	SetFirstPatience(t, 200*time.Millisecond)
	var asked atomic.Int32
	service := testservice.New(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || streams[0].Written > 0 {
			return nil
		}
		var denial format.Unknown
		if asked.Load() > 0 {
			denial.Serial = math.MaxUint64
		}
		tx.OnSaved(func() { asked.Add(1) })
		_, err := tx.Write(streams[0].ID, format.Encode(denial))
		return err
	}})
	must.Succeed(t, intake.SignCard(service.Configs[0].Key, must.Get(Masthead{Name: "later"}.Marshal())(t)))
	service.Start()
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source(), Return: true}))(t)
	defer c.Close()
	if err := c.WaitReady(ctx); !errors.Is(err, ErrUnknown) || asked.Load() < 2 {
		t.Errorf("after %d answers it gave %v", asked.Load(), err)
	}
}

func TestAnAcknowledgementWithNoWelcomeIsNotSaved(t *testing.T) {
	virtual.Test(t, testAnAcknowledgementWithNoWelcomeIsNotSaved)
}

func testAnAcknowledgementWithNoWelcomeIsNotSaved(t *testing.T) {
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(*wick.Tx) error { return nil }})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	must.Get(c.Send(ctx, "", []byte("a tip")))(t)
	testnet.Eventually(t, "the acknowledgement", func() bool {
		chat := c.Session().Status().Streams[0]
		return chat.Saved == chat.Written
	})
	if e := must.Get(c.History(ctx))(t)[0]; e.Delivery != wick.DeliverySent || e.Standing != Waiting {
		t.Errorf("it is %+v", e)
	}
}

// It may have named keys to seal to.
func TestNoDocumentGoesUnderAMastheadThatCannotBeRead(t *testing.T) {
	virtual.Test(t, testNoDocumentGoesUnderAMastheadThatCannotBeRead)
}

func testNoDocumentGoesUnderAMastheadThatCannotBeRead(t *testing.T) {
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	must.Succeed(t, intake.SignCard(service.Configs[0].Key, []byte{byte(format.MastheadFormat.Newest + 1)}))
	service.Start()
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	_, err := c.Upload(ctx, "", "a.txt", strings.NewReader("in the clear"))
	if history := must.Get(c.History(ctx))(t); err == nil || len(history) > 0 {
		t.Errorf("it gave %v, and the history is %+v", err, history)
	}
}

// The size that the person agreed to bounds what a newsroom can draw out of a source.
func TestAFileThatIsLongerThanItsOfferFailsTheSession(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		offer := format.Entry{ID: 1, Kind: format.Reply, File: &format.File{Size: 9}, Body: []byte("small.txt")}
		service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) (err error) {
			for i, st := range tx.Status().Streams {
				answers := [][]byte{format.Append(format.Encode(format.Welcome{}), offer), make([]byte, 10)}
				if st.Written == 0 && err == nil {
					_, err = tx.Write(st.ID, answers[i])
				}
			}
			return err
		}})
		ctx := testservice.Context(t)
		c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
		defer c.Close()
		testnet.Eventually(t, "the offer is accepted", func() bool { return c.Accept(ctx, 0) == nil })
		testnet.Eventually(t, "the session fails", func() bool { return errors.Is(c.Session().Err(), wick.ErrFailed) })
		if HasOutbox(c.cfg.Wick.Dir) {
			t.Error("some of it is kept")
		}
	})
}
