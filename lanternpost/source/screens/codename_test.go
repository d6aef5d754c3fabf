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

func TestOlderTabsDoNoHarmToAnOpenConversationAndTheNextHasAnotherCodename(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		address := r.Address.String()
		v := visit(t, r, t.TempDir(), address)
		v.press("begin", "address", address)
		codename := v.now().Entrance.Codename
		v.press("check", "codename", string(codename))
		v.press("send", "text", "a tip")
		for _, form := range [][]string{
			{"restart"}, {"retry"}, {"reconnect"}, {"find", "another", "yes"}, {"begin", "address", address},
			{"return", "address", address, "codename", string(lanternpost.NewCodename())}, {"direct"},
			{"show", "screen", "earlier"}, {"show", "screen", "void"}, {"show", "screen", "welcome"}, {"show", "screen", "check"},
		} {
			v.wantNo(v.press(form[0], form[1:]...), "This is your codename")
			v.want(v.Page(t.Context(), ""), `formaction="lock"`, "Your message")
			v.want(v.Thread(t.Context(), ""), "a tip")
		}
		v.want(v.press("lock"), "Welcome back")
		v.want(v.press("show", "screen", "check"), "Welcome back")
		v.want(v.press("unlock", "address", address, "codename", string(codename)), `formaction="lock"`)

		v.press("erase")
		v.want(v.press("begin", "address", address), "This is your codename")
		if v.now().Entrance.Codename == codename {
			t.Error("a new conversation has the erased one's codename")
		}
	})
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
