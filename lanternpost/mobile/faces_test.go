package mobile_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/mobile"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

// A story happens to one folder, which the source's program then opens, and then a phone.
type story struct {
	t       *testing.T
	r       *rig.Rig
	office  *rig.Office
	editors []string // the first writes
	device  *rig.Source
	written int
	whole   bool // the history can be had
}

func (s *story) words() string {
	s.written++
	return fmt.Sprint("words ", s.written)
}

// settle has the folder's device return if it must, and hear all that there is.
func (s *story) settle() {
	testnet.Eventually(s.t, "the device to settle", func() bool {
		must.Succeed(s.t, s.device.Reconnect(s.t.Context()))
		s.device.WaitSent(s.t.Context())
		err := s.device.Fetch(s.t.Context())
		return err == nil || errors.Is(err, lanternpost.ErrUnknown)
	})
}

func (s *story) otherDevice() *rig.Source {
	return s.r.Open(lanternpost.Config{Secret: s.device.Config.Secret, Return: true})
}

// elsewhere has the folder's device write something offline, while another returns and acts.
func (s *story) elsewhere(text string, act func(*rig.Source)) {
	connect := s.device.ResumeOffline()
	s.device.Say(text)
	other := s.otherDevice()
	must.Succeed(s.t, other.WaitReady(s.t.Context()))
	act(other)
	other.Close()
	connect()
}

func (s *story) reply() {
	s.office.Editor(s.editors[0]).Write(s.device.ID, lanternpost.FromEditor, s.words())
}

func (s *story) happenings() []func() {
	ctx := s.t.Context()
	says := func(text string) func(*rig.Source) {
		return func(other *rig.Source) {
			other.Say(text)
			must.Succeed(s.t, other.WaitSent(ctx))
			s.reply()
			must.Succeed(s.t, other.Fetch(ctx))
		}
	}
	return []func(){
		func() {
			s.r.Restart(0)
			s.reply()
		},
		func() { s.elsewhere(s.words(), says(s.words())) },
		func() {
			same := s.words()
			s.elsewhere(same, says(same))
		},
		func() {
			for _, e := range must.Get(s.device.History(ctx))(s.t) {
				must.Succeed(s.t, s.device.Resend(ctx, e.Position))
			}
		},
		func() { // the editor leaves, after a reply that only another device fetches
			s.elsewhere(s.words(), says(s.words()))
			s.editors = s.editors[1:]
			s.office.Publish(map[uint16][]string{0: s.editors})
		},
	}
}

func (s *story) endings() []func() {
	ctx := s.t.Context()
	return []func(){
		func() {},
		func() {
			restore := s.r.BackUp(0)
			s.elsewhere(s.words(), func(*rig.Source) { s.reply() })
			s.settle()
			restore()
			s.whole = false
		},
		func() {
			s.elsewhere(s.words(), func(other *rig.Source) {
				must.Succeed(s.t, other.BeginWithholding(ctx))
				other.Say(s.words())
				must.Succeed(s.t, other.WaitSent(ctx))
			})
			s.reply()
			s.whole = false
		},
		func() {
			s.elsewhere(s.words(), func(other *rig.Source) { must.Succeed(s.t, other.Void(ctx)) })
			s.whole = false
		},
		func() {
			must.Succeed(s.t, s.r.Rooms[0].Delete(ctx, s.device.ID))
			s.whole = false
		},
	}
}

// drawn is what the pages and the terminal show, in a phone's terms.
func drawn(v *source.View) (lines []string) {
	var notices []string
	for _, item := range v.Items {
		switch {
		case item.Notice && item.Position < 0:
			notices = append(notices, item.Text)
		case item.Notice:
			lines = append(lines, item.Text, item.Doubted)
		default:
			lines = append(lines, item.Caution, item.Text, item.State, fmt.Sprint(item.Mine && item.Tone == source.Good, item.Unsent))
		}
	}
	return slices.DeleteFunc(append(lines, notices...), func(line string) bool { return line == "" })
}

func (s *screen) drawn() (lines []string) {
	for _, m := range s.shown() {
		lines = append(append(lines, strings.Split(m.Notice, "\n")...), m.Doubted)
		if m.State != mobile.Withheld {
			lines = append(lines, m.Text, m.Detail, fmt.Sprint(m.State == mobile.Saved, m.State == mobile.Missing))
		}
	}
	if state, reason := s.standing(); state == mobile.Connected {
		lines = append(lines, strings.Split(reason, "\n")...)
	}
	return slices.DeleteFunc(lines, func(line string) bool { return line == "" })
}

// checkAgainstNewsroom holds a phone's messages against the history that the newsroom gives a new device.
func (s *story) checkAgainstNewsroom(shown []mobile.Message) {
	other := s.otherDevice()
	denial := other.WaitReady(s.t.Context())
	voided := false
	if v, err := s.r.Rooms[0].Look(s.t.Context(), s.device.ID); err == nil {
		voided = v.Void
	}
	var has, vouched []string
	for _, e := range must.Get(other.History(s.t.Context()))(s.t) {
		has = append(has, string(e.Text)+string(e.Doubted))
	}
	for _, m := range shown {
		switch {
		case m.Flaw != "":
			s.t.Errorf("an honest newsroom is accused: %+v", m)
		case voided && (m.Detail == "Not delivered" || strings.Contains(m.Detail, "no longer has")):
			s.t.Errorf("after a voiding no device can know this: %+v", m)
		case denial != nil && !voided && m.State == mobile.Saved:
			s.t.Errorf("the newsroom has deleted %+v", m)
		case m.State != mobile.Missing:
			vouched = append(vouched, m.Text+m.Doubted)
		}
	}
	if s.whole && !slices.Equal(has, vouched) {
		s.t.Errorf("the newsroom has %q, and the phone vouches for %q", has, vouched)
	}
}

func TestAllFacesTellTheSameStory(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { virtual.Test(t, func(t *testing.T) { tellStory(t, seed) }) })
	}
}

func tellStory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 88))
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := &story{t: t, r: r, office: r.SealMessages(false), editors: strings.Split("abcdefg", ""), whole: true}
	s.office.Publish(map[uint16][]string{0: s.editors})
	dir := t.TempDir()
	client := source.New(dir, r.Network)
	entrance := source.Entrance{Address: r.Address}.Draw()
	must.Succeed(t, client.Enter(t.Context(), entrance))
	client.Lock()
	folder := filepath.Dir(must.Get(filepath.Glob(filepath.Join(dir, "*", "session")))(t)[0])

	s.device = r.Begin()
	s.device.Config.Secret = entrance.Codename.Secret(r.Address.String())
	s.device.Config.Wick.Dir = folder
	s.device.Resume()
	s.device.Say(s.words())
	must.Succeed(t, s.device.WaitReady(t.Context()))
	s.settle()
	for range len(s.editors) - 1 {
		s.happenings()[random.IntN(len(s.happenings()))]()
		s.settle()
	}
	s.endings()[seed%uint64(len(s.endings()))]()
	s.settle()
	s.device.Close()

	must.Succeed(t, client.Unlock(t.Context(), entrance.Codename))
	var view *source.View
	testnet.Eventually(t, "the program to hear", func() bool {
		view = must.Get(client.View(t.Context()))(t)
		return view.CaughtUp || view.Connection.Tone == source.Bad
	})
	client.Lock()
	p := newPhone(t, r, folder).resume(t, string(entrance.Codename))
	testnet.Eventually(t, "the phone to hear", func() bool {
		state, _ := p.standing()
		return state == mobile.Connected || state == mobile.Over
	})
	want := drawn(view)
	if got := p.drawn(); !slices.Equal(got, want) {
		t.Errorf("the pages and the terminal show\n%q\nand the phone\n%q", want, got)
	}
	s.checkAgainstNewsroom(p.shown())
}
