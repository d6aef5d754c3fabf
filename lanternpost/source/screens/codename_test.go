package screens

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// writeFirst begins a conversation whose codename the source has not seen.
func writeFirst(t *testing.T, r *rig.Rig) (visitor, lanternpost.Codename) {
	v := visit(t, r, t.TempDir(), r.Address.String())
	v.client.NeedsLink = true // for one stretch fewer
	page := v.press("begin", "address", r.Address.String(), "first", "message")
	v.want(page, `formaction="erase"`, "Your message")
	v.wantNo(page, `formaction="lock"`)
	return v, v.now().Unnoted.Codename
}

func (v visitor) wantNo(page, text string) {
	v.t.Helper()
	if strings.Contains(page, text) {
		v.t.Fatalf("there is %q:\n%s", text, page)
	}
}

func (v visitor) wantCodename(page string, codename lanternpost.Codename) {
	v.t.Helper()
	v.want(page, append([]string{"This is your codename"}, strings.Fields(string(codename))...)...)
}

func TestAfterAFirstMessageOnlyTypingTheCodenameLeadsOn(t *testing.T) {
	virtual.Test(t, testAfterAFirstMessageOnlyTypingTheCodenameLeadsOn)
}

func testAfterAFirstMessageOnlyTypingTheCodenameLeadsOn(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v, codename := writeFirst(t, r)
	thread := func() string { return v.Thread(t.Context(), "") }
	v.want(v.press("send", "text", " "), "Your message")
	v.wantCodename(v.press("send", "text", "a tip"), codename)
	testnet.Eventually(t, "the receipt", func() bool { return strings.Contains(thread(), "The newsroom has your message") })

	// Older tabs may press anything.
	address := r.Address.String()
	for _, form := range [][]string{
		{"restart"}, {"retry"}, {"reconnect"}, {"find", "another", "yes"},
		{"begin", "address", address}, {"begin", "address", address, "first", "message"},
		{"return", "address", address, "codename", string(lanternpost.NewCodename())}, {"direct"},
		{"show", "screen", "earlier"}, {"show", "screen", "void"}, {"show", "screen", "welcome"},
	} {
		v.wantCodename(v.press(form[0], form[1:]...), codename)
	}
	v.want(v.press("check", "codename", string(lanternpost.NewCodename())), "Type your codename", "is not the one")

	// A reply that is not drawn does not count as shown.
	must.Get(r.Rooms[0].Send(t.Context(), r.Find(codename), newsroom.Message{ID: "1", Text: []byte("an answer")}))(t)
	testnet.Eventually(t, "the reply", func() bool { return must.Get(v.client.View(t.Context()))(t).Replies() == 1 })
	_, version, _ := strings.Cut(thread(), `data-version="`)
	version, _, _ = strings.Cut(version, `"`)
	v.wantNo(v.Thread(t.Context(), version), "an answer")
	if shown := v.now().shown; shown != 0 {
		t.Errorf("%v counts as shown", shown)
	}

	v.want(v.press("check", "codename", string(codename)), `formaction="lock"`, "Your message")
	v.want(thread(), "a tip", "an answer")
	if kept := v.now().Unnoted; kept != (unnoted{}) {
		t.Errorf("it still has %v", kept)
	}
}

func TestNoDocumentGoesBeforeTheCodenameIsNoted(t *testing.T) {
	virtual.Test(t, testNoDocumentGoesBeforeTheCodenameIsNoted)
}

func testNoDocumentGoesBeforeTheCodenameIsNoted(t *testing.T) {
	v, codename := writeFirst(t, rig.Start(t, 1, 0, newsroom.Config{}))
	v.wantCodename(v.choose("about a", "a.txt"), codename)
	v.want(v.Thread(t.Context(), ""), "Your documents wait")
	review := v.press("check", "codename", string(codename))
	v.press("document", "document", documentOn(review), "name", "a")
	v.want(v.Thread(t.Context(), ""), "about a")
}

func TestALockedConversationNeverShowsItsCodename(t *testing.T) {
	virtual.Test(t, testALockedConversationNeverShowsItsCodename)
}

func testALockedConversationNeverShowsItsCodename(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v, codename := writeFirst(t, r)
	v.press("send", "text", "a tip")
	v.want(v.press("lock"), "Welcome back")
	v.want(v.press("show", "screen", "check"), "Welcome back")
	v.want(v.press("unlock", "address", r.Address.String(), "codename", string(codename)), `formaction="lock"`)

	v.press("erase")
	v.press("begin", "address", r.Address.String(), "first", "message")
	if v.now().Unnoted.Codename == codename {
		t.Error("a new conversation has the erased one's codename")
	}
}
