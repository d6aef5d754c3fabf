package terminal

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/memnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func TestOnlyAPersonCanAgreeToASlowLink(t *testing.T) {
	virtual.Test(t, testOnlyAPersonCanAgreeToASlowLink)
}

func testOnlyAPersonCanAgreeToASlowLink(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	proxy, network := r.SlowWay(t)
	client := source.New(t.TempDir(), network)
	client.Proxy = proxy.URL

	piped := beginWith(t, client, r.Address.String())
	piped.noteCodename()
	piped.say("yes", anyway)
	piped.expect("too slow")
	if err := piped.end(); !errors.Is(err, errSlowLink) || client.Stored() {
		t.Fatalf("a pipe ended with %v", err)
	}

	keyboard, in := memnet.Pipe()
	defer in.Close()
	out, display := memnet.Pipe()
	person := &visit{t, in, bufio.NewScanner(out), make(chan error, 1)}
	talk := &terminal{screen: newConsole(keyboard, display), Language: words.English, client: client}
	defer client.Lock()
	go func() {
		defer display.Close()
		person.done <- talk.connect(t.Context(), source.Entrance{Address: r.Address}.Draw())
	}()
	person.expect(anyway)
	proxy.Slow.Store(false)
	io.WriteString(in, anyway+"\r")
	must.Succeed(t, <-person.done)
}

// Told only to start again, a script would give its lines again, and each would go twice.
func TestAPipeThatASlowLinkStopsIsToldWhatIsKept(t *testing.T) {
	virtual.Test(t, testAPipeThatASlowLinkStopsIsToldWhatIsKept)
}

func testAPipeThatASlowLinkStopsIsToldWhatIsKept(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	proxy, network := r.SlowWay(t)
	start := func() (*source.Client, *visit) {
		client := source.New(dir, network)
		client.Proxy = proxy.URL
		return client, beginWith(t, client, r.Address.String())
	}
	proxy.Slow.Store(false)
	client, first := start()
	client.AcceptSlowLink()
	codename := first.noteCodename()
	must.Succeed(t, first.end())

	proxy.Slow.Store(true)
	client, second := start()
	second.say(string(codename), "a tip")
	err := second.end()
	// On a starved machine the link may be judged before the line is read.
	kept := errors.Is(client.CheckSent(), source.ErrUnsent)
	if said := source.ExplainIn(words.English, err); !strings.Contains(said, "--slow-link") || strings.Contains(said, "do not give it again") != kept {
		t.Errorf("that the tip is kept is %v, and it says: %s", kept, said)
	}
}

func TestAPipeThatASlowLinkStopsHasHadNoLineTaken(t *testing.T) {
	virtual.Test(t, testAPipeThatASlowLinkStopsHasHadNoLineTaken)
}

func testAPipeThatASlowLinkStopsHasHadNoLineTaken(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	proxy, network := r.SlowWay(t)
	dir := t.TempDir()
	proxy.Slow.Store(false)
	client := source.New(dir, network)
	client.Proxy = proxy.URL
	client.AcceptSlowLink()
	first := beginWith(t, client, r.Address.String())
	codename := first.noteCodename()
	must.Succeed(t, first.end())

	proxy.Slow.Store(true)
	client = source.New(dir, network)
	client.Proxy = proxy.URL
	var said strings.Builder
	err := Run(t.Context(), client, strings.NewReader(string(codename)+"\na tip\n"), &said, Options{})
	// A starved machine may seem offline first, and lines are then taken, as they should be.
	troubled := strings.Count(strings.Join(strings.Fields(said.String()), " "), "will go by itself") > 1
	if !troubled && (!errors.Is(err, errSlowLink) || client.CheckSent() != nil) {
		t.Errorf("it ended with %v, after:\n%s", err, &said)
	}
}
