//go:build slowbugs

package attack

import (
	"os"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// It needs root, and takes six minutes.
func TestAServiceCannotFindAConstantSourceByItsBeat(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root, for a network namespace")
	}
	for _, f := range must.Get(hunt{Attack: "beat", Mbit: 20, Dir: t.TempDir()}.runApart(t.Context()))(t) {
		verdict, ok := f.Verdict()
		t.Logf("%s: %.2f, with %+v as the control: %s", f.What, f.Success, f.Control, verdict)
		if !ok {
			t.Fail()
		}
	}
}
