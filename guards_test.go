package wick_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
)

func TestAStepOnAStreamThatThereIsNotFails(t *testing.T) {
	source, _ := pair(t, nil)
	_, err := source.session().Stream(4)
	wantErr(t, "Stream", err, wick.ErrNoStream)
	must.Succeed(t, source.session().Update(t.Context(), func(tx *wick.Tx) error {
		_, err := tx.Write(4, nil)
		for _, err := range []error{err, tx.CloseWrite(4), tx.Reset(4), tx.Release(4, 0)} {
			wantErr(t, "a step", err, wick.ErrNoStream)
		}
		if _, ok := tx.Stream(4); ok {
			t.Error("it has a status")
		}
		return nil
	}))
}

func TestAStepSeesItsOwnReleaseAndAbort(t *testing.T) {
	source, service := pair(t, nil)
	opened := must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
	must.Get(opened.Write([]byte("abc")))(t)
	must.Succeed(t, opened.WaitSaved(t.Context()))
	must.Succeed(t, service.session().Update(t.Context(), func(tx *wick.Tx) error {
		must.Succeed(t, tx.Release(opened.ID(), 1))
		if rest := tx.Peek(opened.ID()); string(rest) != "bc" {
			t.Errorf("%q is left", rest)
		}
		tx.Abort("enough")
		_, err := tx.Write(opened.ID(), []byte("d"))
		wantErr(t, "writing", err, wick.ErrFailed)
		return nil
	}))
}

func TestAListingStopsAtItsLimit(t *testing.T) {
	source, _ := pair(t, nil)
	source.records = map[string][]byte{"t/a": {}, "t/b": {}, "t/c": {}, "t/d": {}}
	must.Succeed(t, source.session().Update(t.Context(), func(tx *wick.Tx) error {
		if keys := tx.KeysAfter("t/", "t/a", 2); !slices.Equal(keys, []string{"t/b", "t/c"}) {
			t.Errorf("the keys are %q", keys)
		}
		return nil
	}))
}

func TestStepsWaitWhileMuchIsUnsaved(t *testing.T) {
	source, _ := pair(t, nil)
	source.mu.Lock() // which holds up every save
	defer source.mu.Unlock()
	taken := 0
	for range 12 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		source.session().Update(ctx, func(tx *wick.Tx) error {
			taken++
			tx.Put("t/a", make([]byte, wick.MaxRecord))
			return nil
		})
		cancel()
	}
	if taken > 8 { // a MiB that waits, and another in the save
		t.Errorf("%d steps were taken", taken)
	}
}

func TestASessionThatHasStoppedTakesNoStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _ := pair(t, nil)
		opened := must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
		<-source.driver.Stop(io.ErrClosedPipe)
		if err := opened.CloseWrite(); !errors.Is(err, io.ErrClosedPipe) || source.session().Status().Streams[0].WriteClosed {
			t.Errorf("CloseWrite gave %v", err)
		}
	})
}

func TestAForgottenStreamCountsAsSavedUnlessSomethingWasLost(t *testing.T) {
	for reason, want := range map[string]wick.Delivery{"": wick.DeliverySaved, "lost": wick.DeliveryUnknown} {
		if got := (wick.Status{Reason: reason}).Delivery(4, 1); got != want {
			t.Errorf("with the reason %q: %v", reason, got)
		}
	}
}

func TestDialSaysWhatItsConfigLacks(t *testing.T) {
	network := &wick.Network{Hold: time.Second, KeyLifetime: time.Hour, Gateways: []wick.Peer{{Address: "127.0.0.1:1", Identity: wick.Identity{9}}}}
	for i := range byte(3) {
		network.Authorities = append(network.Authorities, wick.Peer{Address: "127.0.0.1:1", Identity: wick.Identity{i + 1}})
	}
	for want, cfg := range map[string]wick.Config{"set Config.Network": {}, "no web address": {Network: network, Web: true}} {
		if _, err := wick.Dial(t.Context(), wick.Address{}, cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Dial gave %v, and nothing of %q", err, want)
		}
	}
}
