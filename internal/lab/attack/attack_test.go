package attack

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestMain(m *testing.M) {
	ServeIfAsked()
	m.Run()
}

func TestShortForms(t *testing.T) {
	for _, a := range All() {
		t.Run(a.Name, func(t *testing.T) {
			if a.Name == "half-hour-small" {
				t.Skip("its short form is that of half-hour")
			}
			if slices.Contains([]string{"crowding", "herd", "swamp"}, a.Name) {
				t.Parallel() // these mostly wait
			}
			result, err := a.Mount(t.Context(), true, 1)
			if err != nil {
				t.Fatal(err)
			}
			var table strings.Builder
			result.Print(&table)
			t.Log("\n" + table.String())
			if !result.Held() {
				t.Fail()
			}
		})
	}
}

func TestAServiceAndALastLayerRelayCannotNameASourcesGateway(t *testing.T) {
	if known.Bug(t, "506", "where luck gives") {
		return
	}
	v := &vigil{Setting: Setting{Short: true, Seed: 1}}
	found := v.nameGateway(t.Context(), "a minute's hoard", 60)
	must.Succeed(t, v.err)
	if found.Success > 3*found.Chance {
		t.Errorf("%s: %.2f, where luck gives %.2f", found.What, found.Success, found.Chance)
	}
}

func TestAnInterruptEndsAnAttackThatIgnoresIt(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	deaf := Attack{Run: func(context.Context, Setting) ([]Finding, error) {
		interrupt()
		<-t.Context().Done()
		return nil, nil
	}}
	if _, err := deaf.Mount(ctx, true, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAnAddressIsFoundInEveryForm(t *testing.T) {
	s := new(search)
	for range 4 {
		s.newAddress()
	}
	for name, form := range map[string]func(net.IP) []byte{
		"text":          func(ip net.IP) []byte { return []byte(ip.String()) },
		"sixteen bytes": func(ip net.IP) []byte { return ip },
		"four bytes":    func(ip net.IP) []byte { return ip.To4() },
		"a number":      func(ip net.IP) []byte { return []byte{ip[15], ip[14], ip[13], ip[12]} },
	} {
		var text []byte
		for _, ip := range s.addresses {
			text = append(text, form(ip)...)
		}
		if got := s.find(text); got != len(s.addresses) {
			t.Errorf("found %d of %d addresses written as %s", got, len(s.addresses), name)
		}
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		finding Finding
		want    string
	}{
		{Finding{Success: 1}, "reported"},
		{Finding{Success: 0.5}.within(0.6, "it", 0.9), "held"},
		{Finding{Success: 0.7}.within(0.6, "it", 0.9), "BROKEN"},
		{Finding{Success: math.NaN()}.within(0.6, "it", 0.9), "BROKEN"},
		{Finding{Success: 0.5}.within(0.6, "it", 0.6), "CONTROL FAILED"},
	} {
		if got, _ := c.finding.Verdict(); got != c.want {
			t.Errorf("%+v is %s, want %s", c.finding, got, c.want)
		}
	}
}

// The long forms outlast a session's first keys, and the short ones do not.
func TestTheServiceStillReadsAfterAChangeOfKeys(t *testing.T) {
	const hours = 2.5
	lastHeard, err := crowd(t.Context(), 1, 1, terms{}, func(_ int, w *world) float64 {
		w.converse(stream.Source, 1.0/60, hours*3600)
		w.runUntil(hours * 3600)
		return w.heard[len(w.heard)-1].at
	})
	if err != nil || slices.Min(lastHeard) < 2.1*3600 {
		t.Errorf("last heard at %v: %v", lastHeard, err)
	}
}
