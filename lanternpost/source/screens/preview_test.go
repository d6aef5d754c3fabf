package screens

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

func TestALongHistoryShowsItsNewestFirstThroughAKill(t *testing.T) {
	for _, foldAfter := range []time.Duration{time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint("folded after ", foldAfter), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) { testALongHistoryShowsItsNewestFirst(t, foldAfter) })
		})
	}
}

func testALongHistoryShowsItsNewestFirst(t *testing.T, foldAfter time.Duration) {
	const tips = 150
	r := rig.StartThin(t, newsroom.Config{Archive: newsroom.Folder(t.TempDir()), FoldAfter: foldAfter})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "ben"}})
	codename := lanternpost.NewCodename()
	s := r.Open(lanternpost.Config{Secret: codename.Secret(r.Address.String())})
	must.Succeed(t, s.WaitReady(t.Context()))
	var all []string
	for i := range tips {
		all = append(all, fmt.Sprintf("tip %d;", i))
		s.Say(all[i] + strings.Repeat(".", 6000))
		if i == 0 {
			must.Succeed(t, s.WaitSent(t.Context()))
			office.Editor("ana").Restrict(s.ID, "ana")
		}
	}
	must.Succeed(t, s.WaitSent(t.Context()))
	all = append(all, "on Friday")
	office.Editor("ana").Write(s.ID, lanternpost.FromEditor, "on Friday")
	time.Sleep(10 * time.Second)
	s.Close()

	dir := t.TempDir()
	v := visit(t, r, dir, r.Address.String())
	v.change(func(st *state) { st.Direct = true })
	v.press("return", "address", r.Address.String(), "codename", string(codename))
	showsNewest := func(v visitor) {
		t.Helper()
		var page string
		testnet.Eventually(t, "the last reply is shown", func() bool {
			page = v.Page(t.Context(), "earlier")
			return strings.Contains(page, "on Friday")
		})
		v.want(page, "still coming", all[tips-1], "on Friday")
		if strings.Contains(page, all[0]) {
			t.Fatal("the newest came no sooner than the oldest")
		}
		if err := v.client.Send(t.Context(), "", "too soon"); err != lanternpost.ErrReturning {
			t.Fatalf("writing gives %v", err)
		}
		v.want(v.Page(t.Context(), "void"), "Void your codename?", "still coming", "Void my codename")
		version := func() string {
			return regexp.MustCompile(`data-version="[^"]+"`).FindString(v.Thread(t.Context(), ""))
		}
		rests := false
		for range 10 { // just after unlocking, a step of connecting is news
			drawn := version()
			time.Sleep(time.Millisecond)
			rests = rests || version() == drawn
		}
		if !rests {
			t.Error("the page is drawn again with no news, and so never counts as shown")
		}
	}
	showsNewest(v)

	v.client.Lock()
	v = visit(t, r, dir, r.Address.String())
	must.Succeed(t, v.client.Unlock(t.Context(), codename))
	showsNewest(v)
	var view *source.View
	for view == nil || view.Coming {
		time.Sleep(time.Second)
		view = must.Get(v.client.View(t.Context()))(t)
	}
	if len(view.Items) != len(all) {
		t.Fatalf("%d items are shown, and not %d", len(view.Items), len(all))
	}
	v.want(v.Page(t.Context(), "earlier"), all...)
}
