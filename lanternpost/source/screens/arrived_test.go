package screens

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// At any step a source may leave. Unless the page asks first, and a lock or an exit complains, the newsroom has everything.
func TestWhatASourceGivesHasArrivedOrIsSaidToWait(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		dir := t.TempDir()
		v := visit(t, r, dir, r.Address.String())
		codename := v.enter(r)
		v.settle("")
		id := r.Find(lanternpost.Codename(codename))
		var given []string
		chosen := false
		arrived := func() bool {
			var got []string
			for _, e := range must.Get(r.Rooms[0].History(t.Context(), id))(t) {
				if e.Kind == lanternpost.FromSource {
					got = append(got, string(e.Text))
				} else if e.Kind == lanternpost.Upload && e.Document.Verdict == lanternpost.Verified {
					got = append(got, e.Document.Name)
				}
			}
			slices.Sort(got)
			return slices.Equal(got, given) && must.Get(r.Rooms[0].Look(t.Context(), id))(t).NoHistory == chosen
		}
		saidToWait := func() bool {
			return v.client.CheckSent() != nil && strings.Contains(v.Thread(t.Context(), ""), "data-unsent")
		}
		gifts := []func(word string){
			func(word string) {
				v.press("send", "text", word, "nonce", word)
				given = append(given, word)
			},
			func(word string) {
				v.press("document", "document", documentOn(v.choose("", word)), "name", word)
				given = append(given, word)
			},
			func(string) {
				v.Do(t.Context(), "withhold", Form{})
				time.Sleep(time.Millisecond)
				v.press("stop")
				chosen = true
			},
		}
		random := rand.New(rand.NewPCG(1, 2))
		for step, gift := range random.Perm(3 * len(gifts)) {
			word := fmt.Sprint("word", step)
			must.Get(r.Rooms[0].Send(t.Context(), id, newsroom.Message{ID: word, Text: []byte("an editor's words")}))(t)
			gifts[gift%len(gifts)](word)
			if random.IntN(3) == 0 { // the tab is closed, and another is opened
				v.client.Lock()
				v = visit(t, r, dir, r.Address.String())
				v.client.NeedsLink = true
				v.press("unlock", "address", r.Address.String(), "codename", codename)
			}
			for range 1000 {
				if !saidToWait() {
					break
				}
				time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			}
			if !arrived() {
				t.Fatalf("after step %d nothing is said to wait, and the newsroom lacks something", step)
			}
		}
	})
}

func TestAMessageThatIsHeldBackCanBeGivenUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		k := talker{visitor: visit(t, r, t.TempDir(), r.Address.String()), rig: r}
		codename := lanternpost.Codename(k.enter(r))
		k.id = r.Find(codename)
		k.settle("")
		other := source.New(t.TempDir(), r.Network)
		other.NeedsLink = true
		defer other.Lock()
		must.Succeed(t, other.Enter(t.Context(), source.Entrance{Address: r.Address, Codename: codename, Return: true}))
		k.client.Send(t.Context(), "here", "a tip") // in a session that the other has ended
		must.Succeed(t, other.Send(t.Context(), "there", "a tip"))
		testnet.Eventually(t, "the other's sending", func() bool { return other.CheckSent() == nil })
		k.press("reconnect")
		k.want(k.await("Held back"), `value="entry-0">Do not send it`)
		k.press("cancel", "item", "entry-0")
		k.wantNo(k.await("Saved by the newsroom"), "Held back")
		if err := k.client.CheckSent(); err != nil || len(k.filed()) != 1 {
			t.Errorf("it says %v, and the newsroom has %d entries", err, len(k.filed()))
		}
	})
}

func TestADocumentThatAnotherTabHasDisplacedIsNamedAsNotSent(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		k := newTalker(t)
		first := documentOn(k.choose("", "first.txt"))
		k.choose("", "second.txt")
		k.want(k.press("document", "document", first, "name", "first"), "first.txt was not sent", "second.txt")
	})
}
