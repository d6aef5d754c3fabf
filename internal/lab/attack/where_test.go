//go:build slowbugs

package attack

import (
	"os"
	"strings"
	"testing"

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
