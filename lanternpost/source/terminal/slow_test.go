package terminal

import (
	"bufio"
	"errors"
	"io"
	"os"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func TestOnlyAPersonCanAgreeToASlowLink(t *testing.T) {
	t.Parallel()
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

	keyboard, in, err := os.Pipe()
	must.Succeed(t, err)
	defer in.Close()
	out, display, err := os.Pipe()
	must.Succeed(t, err)
	person := &visit{t, in, bufio.NewScanner(out), make(chan error, 1)}
	talk := &terminal{screen: newConsole(keyboard, display), Language: words.English, client: client}
	defer client.Lock()
	go func() {
		defer display.Close()
		person.done <- talk.connect(t.Context(), source.Entrance{Address: r.Address, Codename: lanternpost.NewCodename()})
	}()
	person.expect(anyway)
	proxy.Slow.Store(false)
	io.WriteString(in, anyway+"\r")
	must.Succeed(t, <-person.done)
}
