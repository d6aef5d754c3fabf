package mobile_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/mobile"
	"example.org/wick/lanternpost/newsroom"
)

// A screen is an app's listener.
type screen struct {
	mu            sync.Mutex
	messages      map[int]mobile.Message
	state, reason string
}

func newScreen() *screen { return &screen{messages: map[int]mobile.Message{}} }

func (s *screen) OnMessage(m *mobile.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.messages[m.Position] = *m
}

func (s *screen) OnState(state, reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state = state
	s.reason = reason
}

func (s *screen) standing() (state, reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state, s.reason
}

func (s *screen) shown() []mobile.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := slices.SortedFunc(maps.Values(s.messages), func(a, b mobile.Message) int { return a.Order - b.Order })
	return slices.DeleteFunc(all, func(m mobile.Message) bool { return m.State == mobile.Replaced })
}

func (s *screen) await(t *testing.T, state string, messages ...string) {
	t.Helper()
	testnet.Eventually(t, fmt.Sprint("the screen to show ", state, messages), func() bool {
		told, _ := s.standing()
		var shown []string
		for _, m := range s.shown() {
			if m.Doubted != "" {
				m.Text += "(" + m.Doubted + ")"
			}
			shown = append(shown, fmt.Sprintf("%s %s%s", m.State, m.Text, m.Flaw))
		}
		return told == state && slices.Equal(shown, messages)
	})
}

func TestAnAppConversesWithASealedNewsroom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0.1, newsroom.Config{})
		office := r.SealMessages(false)
		editor := office.Editor("ed")
		office.Publish(map[uint16][]string{0: {"ed"}})
		proxy := proxytest.Start(t)
		var readerDir string // the latest device's
		device := func(key byte) *mobile.Reader {
			config := mobile.NewConfig()
			config.Network = string(must.Get(os.ReadFile(r.NetworkFile()))(t))
			config.Address = r.Address.String()
			config.DeviceKey = bytes.Repeat([]byte{key}, 32)
			readerDir = t.TempDir()
			config.Dir = readerDir
			config.Proxy = proxy.URL
			reader := must.Get(mobile.OpenReader(config))(t)
			t.Cleanup(func() { reader.Close() })
			return reader
		}

		phone := device(1)
		dir := t.TempDir()
		codename := mobile.NewCodename()
		first := newScreen()
		if _, err := phone.Begin(codename, readerDir+"/", first); err == nil || !strings.Contains(err.Error(), "reader's") {
			t.Fatalf("a conversation in the reader's folder gave %v", err)
		}
		conversation := must.Get(phone.Begin(codename, dir, first))(t)
		for range 2 {
			must.Get(conversation.Send("1", "a tip"))(t)
		}
		if _, err := conversation.Send("", "I am "+codename); err == nil {
			t.Error("the codename was sent")
		}
		first.await(t, mobile.Connected, "saved a tip")
		id := r.Find(lanternpost.Codename(codename))
		dialled := len(proxy.Asked())
		phone.NetworkChanged()
		editor.Write(id, lanternpost.FromEditor, "tell me \xff more")
		history := []string{"saved a tip", "received tell me \uFFFD more"}
		first.await(t, mobile.Connected, history...)
		if len(proxy.Asked()) == dialled {
			t.Error("nothing was dialled when the network changed")
		}

		if err := mobile.Erase(dir + "/."); err == nil {
			t.Fatal("an open conversation was erased")
		}
		must.Succeed(t, conversation.Close())
		editor.Write(id, lanternpost.FromEditor, "are you there")
		history = append(history, "received are you there")
		second := newScreen()
		conversation = must.Get(phone.Resume(strings.ToUpper(codename), dir, second))(t)
		second.await(t, mobile.Connected, history...)

		other := device(2)
		empty := t.TempDir()
		if _, err := other.Resume(mobile.NewCodename(), empty, newScreen()); err == nil {
			t.Fatal("a codename that has no conversation was resumed")
		}
		third := newScreen()
		must.Get(other.Resume(codename, empty, third))(t)
		third.await(t, mobile.Connected, history...)
		second.await(t, mobile.Over, history...)
		must.Succeed(t, conversation.Reconnect())
		second.await(t, mobile.Connected, history...)

		must.Succeed(t, conversation.Close())
		must.Succeed(t, other.Close())
		for _, closed := range []string{dir, empty} {
			must.Succeed(t, mobile.Erase(closed))
			if left, _ := os.ReadDir(closed); len(left) > 0 {
				t.Errorf("erasing has left %v", left)
			}
		}
	})
}

func TestAWrongConfigurationIsRefused(t *testing.T) {
	for _, config := range []*mobile.Config{nil, {}, {DeviceKey: make([]byte, 32)}, {DeviceKey: make([]byte, 32), Network: "hold = 3"}} {
		if _, err := mobile.OpenReader(config); err == nil {
			t.Errorf("%+v is taken", config)
		}
	}
}
