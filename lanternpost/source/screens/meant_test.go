package screens

import (
	"net/url"
	"regexp"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func hidden(page, name string) string {
	return regexp.MustCompile(`name="` + name + `" value="(\w+)"`).FindStringSubmatch(page)[1]
}

// enter begins a conversation, and returns its codename.
func (v visitor) enter(r *rig.Rig) string {
	codename := lanternpost.NewCodename()
	v.client.NeedsLink = true // for one stretch fewer
	must.Succeed(v.t, v.client.Enter(v.t.Context(), source.Entrance{Address: r.Address, Codename: codename}))
	return string(codename)
}

func (v visitor) wantSent(want ...string) {
	v.t.Helper()
	var got []string
	for _, item := range must.Get(v.client.View(v.t.Context()))(v.t).Items {
		got = append(got, item.Name+item.Text)
	}
	if strings.Join(got, "|") != strings.Join(want, "|") {
		v.t.Fatalf("sent %q, want %q", got, want)
	}
}

func TestOnlyWhatWasMeantGoesOut(t *testing.T) {
	virtual.Test(t, testOnlyWhatWasMeantGoesOut)
}

func testOnlyWhatWasMeantGoesOut(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.Seal()
	v := visit(t, r, t.TempDir(), r.Address.String())
	codename := v.enter(r)

	v.want(v.press("send", "text", "Mine is "+strings.ToUpper(codename)+"."), "words of your codename", "Mine is")
	v.want(v.press("send", "text", "Se\xf1or"), "not UTF-8")
	review := v.choose("", "a.txt")
	v.want(v.press("document", "document", documentOn(review), "name", codename), "words of your codename")
	v.press("discard", "document", documentOn(review))
	v.wantSent()

	first := v.press("send", "text", "post\u200b\u200cponed")
	v.want(first, "invisible characters", "post<mark", "[U+200B][U+200C]</mark>poned")
	v.want(v.press("marks", "message", hidden(first, "message")), "post\u200b\u200cponed</textarea>")
	second := v.press("send", "text", "in\u200b May")
	v.want(v.press("marks", "message", hidden(first, "message"), "marks", "keep"), "Check this message")
	v.wantSent()
	v.want(v.press("marks", "message", hidden(second, "message"), "marks", "remove"), ">\n</textarea>")
	v.press("send", "text", "نمی\u200cخواهم 👩\u200d💻")

	// A covering message is checked like any other, and numbers carry on from one sending to the next.
	review = v.choose("about\u2060 it", "Notes from J.Smith payroll")
	v.want(review, `value="document-1"`)
	covering := v.press("document", "document", documentOn(review), "name", "document-1")
	v.press("marks", "message", hidden(covering, "message"), "marks", "keep")
	v.want(v.choose("", "backup.TAR.gz"), `value="document-2.tar.gz"`)

	// Only Send has a draft go with the files that were chosen, and then only if none was left out.
	for action, tooLarge := range map[string]bool{"pacing": false, "send": true} {
		f := Form{Values: url.Values{"text": {"half a thought"}}}
		document, err := v.client.Stage("b.txt", strings.NewReader("b"))
		f.Attach("b.txt", document, err)
		if tooLarge {
			f.Attach("film.mov", nil, lanternpost.ErrTooLarge)
		}
		review = v.settle(v.Do(t.Context(), action, f))
		if strings.Contains(review, "Left out: film.mov") != tooLarge {
			t.Errorf("after %s:\n%s", action, review)
		}
		v.want(v.press("document", "document", documentOn(review), "name", "b"), "half a thought</textarea>")
	}
	v.wantSent("in May", "نمی\u200cخواهم 👩\u200d💻", "document-1", "about\u2060 it", "b", "b")
}

func TestAFormBelongsToOneConversation(t *testing.T) {
	virtual.Test(t, testAFormBelongsToOneConversation)
}

func testAFormBelongsToOneConversation(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	v := visit(t, r, dir, r.Address.String())
	v.enter(r)
	first := hidden(v.settle(""), "of")
	version := regexp.MustCompile(`data-version="(\w+)"`).FindStringSubmatch(v.Thread(t.Context(), ""))[1]
	r.Stop(0)
	v.press("send", "of", first, "text", "never sent")
	v.want(v.press("erase", "of", first), "is erased", "may never arrive", "Begin a conversation")
	r.Restart(0)

	v.enter(r)
	for _, action := range Actions() {
		page := v.press(action, "of", first, "text", "as the first")
		v.want(page, "no longer here", "Your message", ">\n</textarea>")
	}
	v.want(v.Thread(t.Context(), version), "not open here")
	v.wantSent()

	// Nor does a draft outlive a conversation that is replaced while no screen looks.
	v.press("show", "text", "as the second")
	must.Succeed(t, v.client.Erase())
	v.enter(r)
	v.want(v.settle(""), ">\n</textarea>")
}

func TestAChoiceOfSafetyStandsUntilItIsCleared(t *testing.T) {
	virtual.Test(t, testAChoiceOfSafetyStandsUntilItIsCleared)
}

func testAChoiceOfSafetyStandsUntilItIsCleared(t *testing.T) {
	address := wick.Address{9}.String()
	v := visitor{New(source.New(t.TempDir(), nil), Host{Link: address}), t}
	ticked := []string{`name="constant" checked`, `name="no-history" checked`}
	v.want(v.press("show", "language", "fr", "constant", "on", "no-history", "on"), ticked...)
	v.want(v.press("show", "screen", "return"), ticked...)
	v.want(v.press("show", "from", "return", "language", "en", "codename", "abacus abd"), append([]string{"abacus abd<"}, ticked...)...)
	v.press("find", "another", "yes")
	v.want(v.press("find", "address", address), ticked...)
	if page := v.press("show", "offered", "no-history"); !strings.Contains(page, ticked[0]) || strings.Contains(page, ticked[1]) {
		t.Errorf("with one box cleared:\n%s", page)
	}
}

// A browser may send a page to its maker to translate it, or what is typed to spell it and to guess the next word.
func TestEveryScreenShutsOutTheBrowsersServices(t *testing.T) {
	root := regexp.MustCompile(`<html[^>]*>`).FindString(render("gone", content{Language: words.English}))
	for _, want := range []string{`translate="no"`, `spellcheck="false"`, `writingsuggestions="false"`} {
		if !strings.Contains(root, want) {
			t.Errorf("%s lacks %s", root, want)
		}
	}
}
