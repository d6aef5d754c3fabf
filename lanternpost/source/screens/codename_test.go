package screens

import (
	"os"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func (v visitor) wantNo(page, text string) {
	v.t.Helper()
	if strings.Contains(page, text) {
		v.t.Fatalf("there is %q:\n%s", text, page)
	}
}

func TestNothingIsKeptOrSentBeforeTheCodenameIsTypedBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		dir := t.TempDir()
		address := r.Address.String()
		v := visit(t, r, dir, address)
		// Older tabs may press anything.
		for _, form := range [][]string{
			{"begin", "address", address, "first", "message"}, {"retry"}, {"direct"}, {"send", "text", "a tip"},
			{"check", "codename", string(lanternpost.NewCodename())},
		} {
			page := v.press(form[0], form[1:]...)
			v.want(page, "data-unsent", "data-unused")
			v.wantNo(page, "Your message")
			if left := must.Get(os.ReadDir(dir))(t); len(left) > 0 {
				t.Fatalf("%v has left %v", form, left)
			}
		}
		v.want(v.press("check", "codename", string(v.now().Entrance.Codename)), `formaction="lock"`, "Your message")
	})
}
