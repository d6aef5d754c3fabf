package child

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

const parentVariable = "WICK_TEST_CHILD_PARENT"

func TestMain(m *testing.M) {
	PlayIfAsked(parentVariable, func(bool) error {
		p := script("exec sleep 600")
		if err := p.Start(); err != nil {
			return err
		}
		if err := p.Pause(); err != nil {
			return err
		}
		fmt.Println(p.Pid())
		return p.Wait(context.Background())
	})
	m.Run()
}

func script(text string) *Process { return &Process{Path: "sh", Args: []string{"-c", text}} }

// state returns a process's letter in ps, or nothing once it has been reaped.
func state(pid int) string {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, rest, _ := strings.Cut(string(stat), ") ")
	return rest[:min(len(rest), 1)]
}

func TestAPausedChildDiesWithItsParent(t *testing.T) {
	g := NewGroup(t.Context())
	defer g.Stop()
	parent := Again(parentVariable, true)
	said := make(chan string, 1)
	must.Succeed(t, g.Start(parent, func(line string) { said <- line }))
	pid := must.Get(strconv.Atoi(<-said))(t)
	if state(pid) != "T" {
		t.Errorf("after a pause its state is %q", state(pid))
	}
	must.Succeed(t, parent.Kill())
	<-g.Done()
	for began := time.Now(); state(pid) != "" && state(pid) != "Z"; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the child outlived its parent")
		}
	}
}

func TestOnlyAnEndThatNobodyAskedForIsReported(t *testing.T) {
	p := script("echo alive; read line; exit 3")
	p.Log = filepath.Join(t.TempDir(), "log")
	ends := make(chan error, 3)
	p.Ended = func(err error) { ends <- err }

	must.Succeed(t, p.Start())
	must.Succeed(t, p.Kill())
	must.Succeed(t, p.Start())
	must.Succeed(t, p.Pause())
	p.Stop()
	if len(ends) > 0 || p.Pid() != 0 {
		t.Fatalf("%d ends were reported, and the ID is %d", len(ends), p.Pid())
	}

	must.Succeed(t, p.Start())
	if p.HangUp(t.Context()) == nil || len(ends) != 1 || p.Kill() == nil {
		t.Error("a failure was overlooked")
	}
	if log := must.Get(os.ReadFile(p.Log))(t); !strings.HasSuffix(string(log), "alive\n") {
		t.Errorf("the log is %q", log)
	}
}
