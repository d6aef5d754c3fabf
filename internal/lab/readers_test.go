//go:build linux

package lab_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	api "example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/lab"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

const newsroomVariable = "WICK_TEST_NEWSROOM"

// runNewsroom is one node, whose editor says every message back.
func runNewsroom(file string) error {
	node, err := intake.LoadConfig(file)
	if err != nil {
		return err
	}
	var room *newsroom.Newsroom
	opened := make(chan struct{})
	answer := func(ref newsroom.Ref, e lanternpost.Entry) {
		go func() {
			<-opened
			room.Send(context.Background(), ref.ID, newsroom.Message{Author: "editor", Text: e.Text})
		}()
	}
	room, err = newsroom.Open(context.Background(), newsroom.Config{Intake: node, Archive: newsroom.Folder(node.Dir + "-archive"), Events: newsroom.Events{Received: answer}})
	if err != nil {
		return err
	}
	close(opened)
	return room.Node().Wait()
}

// An app is a reader, and what is seen of it.
type app struct {
	*lanternpost.Reader
	connections, replies atomic.Int32
	ids                  sync.Map
}

func (a *app) config(network *api.Network, key byte) api.Config {
	cfg := api.Config{Network: network, Proxy: api.NoProxy, Key: [32]byte{key}}
	cfg.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			a.connections.Add(1)
		}
		return conn, err
	}
	cfg.Trace = &api.Trace{Gone: func(id api.SessionID, _ []api.BlockID) {
		a.replies.Add(1)
		a.ids.Store(id, nil)
	}}
	return cfg
}

func TestReadersOutliveADeskAndAGatewayAndThenBecomeSources(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	await := func(what string, ok func() bool) {
		t.Helper()
		for ; !ok(); time.Sleep(20 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("gave up waiting for " + what)
			}
		}
	}
	dir := t.TempDir()
	showLogsOnFailure(t, dir)
	up := wick(t, "up", "--dir", dir, "--mix-delay", "20ms", "--loss", "0.1", "--intake", "3")
	said := bufio.NewReader(must.Get(up.StdoutPipe())(t))
	must.Succeed(t, up.Start())
	t.Cleanup(func() {
		up.Wait()
		awaitNoProcess(t, dir)
	})
	if line, err := said.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("it said %q, %v", line, err)
	}
	kill := func(name string) {
		own := slices.DeleteFunc(processes(dir), func(pid int) bool { return !slices.Contains(processes(name), pid) })
		if len(own) != 1 {
			t.Fatalf("%s is %v", name, own)
		}
		must.Succeed(t, syscall.Kill(own[0], syscall.SIGKILL))
	}
	var desks []*child.Process
	for i := range 3 {
		desk := child.Again(newsroomVariable, filepath.Join(dir, fmt.Sprintf("intake-%d.toml", i)))
		desk.Log = filepath.Join(dir, fmt.Sprintf("desk-%d.log", i))
		must.Succeed(t, desk.Start())
		defer desk.Kill()
		desks = append(desks, desk)
	}
	address := must.Get(lab.LoadLayout(dir))(t).Service
	network := must.Get(api.LoadNetwork(filepath.Join(dir, "network.toml")))(t)

	apps := make([]app, 24)
	for i := range apps {
		apps[i].Reader = must.Get(lanternpost.OpenReader(ctx, address, apps[i].config(network, byte(1+i))))(t)
		defer apps[i].Close()
	}
	for i := range apps {
		await("a reader to open", func() bool { return apps[i].Status().State == api.Open })
	}
	must.Succeed(t, desks[0].Kill())
	kill("gateway-0")
	for i := range apps {
		await("a reader to miss its gateway", func() bool { return apps[i].Status().Gateways == 1 })
		apps[i].replies.Store(0)
	}
	// Most blocks now die, so every reader is owed a snapshot by whichever node has its shard.
	for _, relay := range []string{"relay-1-0", "relay-2-0", "relay-2-1", "relay-3-0"} {
		kill(relay)
	}
	for i := range apps {
		await("a reader to be answered", func() bool { return apps[i].replies.Load() > 0 })
		sessions := 0
		for range apps[i].ids.Range {
			sessions++
		}
		if state := apps[i].Status().State; state != api.Open || sessions != 1 {
			t.Errorf("a reader is %v, and has had %d sessions", state, sessions)
		}
	}

	// One begins, and another returns to that conversation.
	for i, text := range []string{"a tip", "and more"} {
		a := &apps[i]
		before := a.connections.Load()
		c := must.Get(a.Open(ctx, lanternpost.Config{Wick: api.Config{Dir: t.TempDir()}, Secret: lanternpost.Secret{1}, Return: i > 0}))(t)
		must.Succeed(t, c.WaitReady(ctx))
		must.Get(c.Send(ctx, "", []byte(text)))(t)
		await("the editor's answer", func() bool {
			history := must.Get(c.History(ctx))(t)
			return len(history) == 2*(i+1) && history[2*i+1].Kind == lanternpost.FromEditor && string(history[2*i+1].Text) == text
		})
		must.Succeed(t, c.Close())
		await("it to read again", func() bool { return a.Status().State == api.Open })
		if after := a.connections.Load(); after != before {
			t.Errorf("it had made %d connections, and has now made %d", before, after)
		}
	}
}
