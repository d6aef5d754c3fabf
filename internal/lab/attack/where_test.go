//go:build slowbugs

package attack

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

// It needs root, and takes six minutes.
func TestPingingFindsNoDefaultSourceOnASlowLink(t *testing.T) {
	if known.Sometimes(t, "505", "where luck gives") {
		return
	}
	if os.Geteuid() != 0 {
		t.Skip("it needs root, for a network namespace")
	}
	for _, f := range must.Get(hunt{Attack: "volleys", Mbit: 2, Dir: t.TempDir()}.runApart(t.Context()))(t) {
		if strings.HasSuffix(f.What, "default sources named") && f.Success > luckyShare {
			t.Errorf("%s: %.2f, where luck gives %.3f", f.What, f.Success, f.Chance)
		}
	}
}

// Together these take some 30 minutes, most of it flicker's.
func TestAServiceCannotNameASourcesGateways(t *testing.T) {
	for _, attack := range must.Get(Select([]string{"timing", "casting-vote", "flicker"}))(t) {
		t.Run(attack.Name, func(t *testing.T) {
			for _, found := range must.Get(attack.Mount(t.Context(), false, 1))(t).Findings {
				// The others are controls.
				if strings.HasPrefix(found.What, "gateways named") && found.Success > 3*found.Chance {
					t.Errorf("%s: %.2f, where luck gives %.2f", found.What, found.Success, found.Chance)
				}
			}
		})
	}
}

// Two gateways leave the view together for eight seconds. They are both of a source's, or at most one of them.
func TestAServiceCannotTellWhoseGatewaysBothLeftTheView(t *testing.T) {
	if known.Bug(t, "2630", "the service tells them apart") {
		return
	}
	const away = 8
	samples := must.Get(crowd(t.Context(), 1, 400, terms{}, func(i int, w *world) sample {
		s := sample{sought: i%2 == 0}
		both := func(places []int) bool {
			return slices.Contains(places, w.Own[0].Place) && slices.Contains(places, w.Own[1].Place)
		}
		leaving := w.Rand.Perm(gatewayCount)[:2]
		for both(leaving) != s.sought {
			leaving = w.Rand.Perm(gatewayCount)[:2]
		}
		w.at(outageAt, func() { w.Crash(gatewayTier, leaving, time.Millisecond, away*time.Second) })
		w.runUntil(outageAt + outageSeen)
		for _, n := range outageFeatures(w.heard, outageAt+away) {
			s.features = append(s.features, small(n))
		}
		return s
	}))(t)
	if area := learnAndGuess(samples); area > outageAUC {
		t.Errorf("the service tells them apart, with an AUC of %.2f", area)
	}
}

func TestAnOutageDuringAnOpeningDoesNotTellAReaderFromASource(t *testing.T) {
	if known.Bug(t, "2631", "a gateway tells them apart") {
		return
	}
	outage := scene{to: 200, happen: func(w *lookalike) {
		w.After(3*time.Second, func() {
			w.WatchForOutages()
			w.Degrade(1, w.Rand.Perm(layerWidth), 1, 30*time.Second)
		})
	}}
	lives := must.Get(watchLookalikes(t.Context(), 1, 800, noFlaw, []scene{outage}, 0))(t)
	if area := learnAndGuess(lives[0]); area > readersAUC {
		t.Errorf("a gateway tells them apart, with an AUC of %.2f", area)
	}
}
