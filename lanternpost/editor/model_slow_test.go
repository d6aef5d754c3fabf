//go:build slowbugs

package editor

// The rules of model_test.go, held against a real network, desk, editors' programs and devices.

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
)

var newsrooms = flag.Int("newsrooms", 3, "how many sequences of acts TestWhoMayReadAtADesk draws")

var modelStaff = []string{"lena", "mara", "omar"}

// A saga is a story in a world. Its conversation always has a reader.
type saga struct {
	*world
	rules
	random  *mathrand.Rand
	laptops map[string]*laptop
	source  *rig.Source
	restore func() // to the latest backup
}

func newSaga(t *testing.T, seed int) *saga {
	w, mara := sealed(t)
	s := &saga{world: w, random: mathrand.New(mathrand.NewPCG(uint64(seed), 0))}
	s.laptops = map[string]*laptop{"mara": mara, "lena": mara.hire("lena", true), "omar": mara.hire("omar", true)}
	s.keyed = map[string]bool{"lena": true, "mara": true, "omar": true}
	s.teams = map[string]*[]string{"Courts": {"lena", "omar"}}
	mara.staff("Courts", "lena", "omar")
	team := uint16(min(seed%3, 1))
	if team == 1 {
		s.chosen = s.teams["Courts"]
	}
	s.source = w.tip(team, "tip")
	s.restore = w.BackUp(0)
	return s
}

// draw returns a reader, and some of the staff who include that reader.
func (s *saga) draw() (*laptop, []string) {
	reader := s.readers()[s.random.IntN(len(s.readers()))]
	return s.laptops[reader], slices.DeleteFunc(slices.Clone(modelStaff), func(account string) bool { return account != reader && s.random.IntN(2) == 0 })
}

func (s *saga) act(do string) {
	reader, some := s.draw()
	s.t.Log(do, reader.editor, some)
	switch do {
	case "restrict":
		some = slices.DeleteFunc(some, func(account string) bool { return !s.member(account) })
		reader.restrict(s.source, some...)
		s.named = nil
		for _, account := range some {
			s.named = with(s.named, account, true)
		}
	case "lift":
		reader.restrict(s.source)
		s.named = nil
	case "staff":
		s.laptops["mara"].staff("Courts", some...)
		*s.teams["Courts"] = some
		for _, account := range some {
			s.laptops[account].awaitReady()
			reader.awaitReady().try("POST", "/api/keys/share", object{"name": account, "code": s.laptops[account].keys().Code})
		}
	case "second device":
		s.source = s.returns(s.source, 2)
	case "restore":
		s.source.Close()
		s.restore()
		s.startDesk()
		s.source.Resume()
		fallthrough
	case "back up":
		s.restore = s.BackUp(0)
	}
}

// hearsAfterRestore is hears for a source who reconnects, once, if the restore has ended their session.
func (s *saga) hearsAfterRestore(source *rig.Source, text string) {
	var person sync.WaitGroup
	defer person.Wait()
	ctx, heard := context.WithCancel(s.t.Context())
	defer heard()
	person.Go(func() {
		if eventually(ctx, time.Minute, func() bool { return source.Session().Err() != nil }) {
			s.t.Log("the source reconnects:", source.Session().Err())
			if err := source.Reconnect(s.t.Context()); err != nil {
				s.t.Error(err)
			}
		}
	})
	s.hears(source, text)
}

// check has the source write once it has heard a reader, and tries that with each editor's keys, and at the desk.
func (s *saga) check(hears func(*rig.Source, string)) {
	reader, _ := s.draw()
	reply := object{"id": rand.Text(), "text": rand.Text()}
	s.until("200", func() string {
		status, answer, _ := reader.try("POST", path(s.source)+"/messages", reply)
		if status == 200 {
			return "200"
		}
		return string(answer)
	})
	hears(s.source, reply["text"].(string))
	secret := rand.Text()
	s.say(s.source, secret)
	var byKey, atDesk []string
	for _, account := range modelStaff {
		l := s.laptops[account].awaitReady()
		if slices.Contains(l.opens(s.source), secret) {
			byKey = append(byKey, account)
		}
		if !must.Get(l.desks.Logs(l.context(), []filing.From{{ID: s.source.ID}}))(s.t)[0].Gone {
			atDesk = append(atDesk, account)
		}
	}
	if want := s.readers(); !slices.Equal(byKey, want) || !slices.Equal(atDesk, want) {
		s.t.Fatalf("the keys of %v open it, and the desk gives it to %v, but its readers are %v", byKey, atDesk, want)
	}
}

func TestWhoMayReadAtADesk(t *testing.T) {
	for seed := range *newsrooms {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			s := newSaga(t, seed)
			acts := []string{"restrict", "restrict", "restrict", "lift", "staff", "staff", "second device", "second device", "back up", "restore"}
			s.random.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
			for _, do := range acts {
				s.act(do)
				if do == "restore" {
					s.check(s.hearsAfterRestore)
				} else {
					s.check(s.hears)
				}
			}
		})
	}
}
