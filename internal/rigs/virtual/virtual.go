// Package virtual runs a test in virtual time, on a network in memory.
//
//	func TestWhatShouldHold(t *testing.T) { virtual.Test(t, testWhatShouldHold) }
//
// The clock moves only when every goroutine waits, so a wait costs nothing, and a busy machine starves no node.
// Cryptography, etcd and files are real. Each test has a process of its own, because libraries keep channels
// and timers that may not pass from one bubble of testing/synctest to the next.
//
// Open sockets through package netio. A real socket, another program, or a mutex that is held across
// a wait stops the clock. A test whose clock has stopped fails, and shows the goroutines that stopped it.
package virtual

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/hop/poller"
	"example.org/wick/internal/rigs/apart"
	"example.org/wick/internal/rigs/memnet"
)

// reason can be set by hand to the name of one test, which then runs in the first process, for a debugger or a profile.
const reason apart.Reason = "WICK_VIRTUAL"

// Test runs f in virtual time, in parallel with other tests. It may not call t.Parallel or t.Run.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	if reason.Inside(t) {
		bubble(t, f)
		return
	}
	t.Parallel()
	again := reason.Command(t)
	// More threads would mostly wake one another. A process that has no work left need not wait for races.
	again.Env = append(again.Env, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	apart.Run(t, again)
}

// Run is t.Run for a subtest in a virtual time of its own. It is for a test that is not in virtual time itself.
func Run(t *testing.T, name string, f func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, f) })
}

// Step stands in for t.Run in virtual time, where there are no subtests. It names the step that fails.
func Step(t *testing.T, name string, f func(*testing.T)) {
	t.Helper()
	hadFailed := t.Failed()
	defer func() {
		if t.Skipped() {
			t.Errorf("the step %q would skip the steps after it", name)
		} else if t.Failed() && !hadFailed {
			t.Logf("that was in the step %q", name)
		}
	}()
	f(t)
}

func bubble(t *testing.T, f func(*testing.T)) {
	netio.Swap(new(memnet.Network))
	poller.NewLoop = memnet.NewLoop
	swapMemory()
	http.DefaultTransport.(*http.Transport).DialContext = netio.Dial
	go watchForFreezing()
	skipped := false
	defer func() {
		if skipped { // synctest would call that a pass
			t.SkipNow()
		}
	}()
	defer forgiveLeftovers()
	today := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // a bubble begins in the year 2000, and files have today's date
		t.Cleanup(func() { skipped = t.Skipped() })
		f(t)
	})
}

// forgiveLeftovers lets goroutines outlive a test, as they may in real time. Idle connections and etcd leave some.
func forgiveLeftovers() {
	cause := recover()
	if cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
		panic(cause)
	}
}
