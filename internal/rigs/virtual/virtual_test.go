package virtual

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/must"
)

// holdAcrossAWait has one goroutine wait for a lock while another sleeps with it.
func holdAcrossAWait(lock sync.Locker) {
	lock.Lock()
	time.AfterFunc(time.Second, lock.Unlock)
	lock.Lock()
}

// bodies are the tests whose verdicts TestVerdicts checks.
var bodies = map[string]func(*testing.T){
	"serves for a year": func(t *testing.T) {
		server := NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(365 * 24 * time.Hour) }))
		defer server.Close()
		must.Get(http.Get(server.URL))(t).Body.Close()
	},
	"leaves a goroutine":   func(*testing.T) { go func() { <-make(chan int) }() },
	"holds a when.Mutex":   func(*testing.T) { holdAcrossAWait(new(when.Mutex)) },
	"holds a when.RWMutex": func(*testing.T) { holdAcrossAWait(new(when.RWMutex)) },
	"holds a sync.Mutex":   func(*testing.T) { holdAcrossAWait(new(sync.Mutex)) },
	"fails":                func(t *testing.T) { t.Error("on purpose") },
	"fails in a cleanup":   func(t *testing.T) { t.Cleanup(func() { t.Error("on purpose") }) },
	"fails and leaves a goroutine": func(t *testing.T) {
		go func() { <-make(chan int) }()
		t.Fatal("on purpose")
	},
	"panics":         func(*testing.T) { panic("on purpose") },
	"waits for ever": func(*testing.T) { <-make(chan int) },
	"skips":          func(t *testing.T) { t.Skip("on purpose") },
	"skips and leaves a goroutine": func(t *testing.T) {
		go func() { <-make(chan int) }()
		t.Skip("on purpose")
	},
	"skips a step": func(t *testing.T) { Step(t, "first", func(t *testing.T) { t.SkipNow() }) },
}

func TestOneBody(t *testing.T) {
	if body := bodies[os.Getenv("WICK_BODY")]; body != nil {
		Test(t, body)
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct{ body, verdict, says string }{
		{"serves for a year", "PASS", ""},
		{"leaves a goroutine", "PASS", ""},
		{"holds a when.Mutex", "PASS", ""},
		{"holds a when.RWMutex", "PASS", ""},
		{"holds a sync.Mutex", "FAIL", "virtual time is frozen"},
		{"fails", "FAIL", "on purpose"},
		{"fails in a cleanup", "FAIL", "on purpose"},
		{"fails and leaves a goroutine", "FAIL", "on purpose"},
		{"panics", "FAIL", "on purpose"},
		{"waits for ever", "FAIL", "deadlock"},
		{"skips", "SKIP", "on purpose"},
		{"skips and leaves a goroutine", "SKIP", "on purpose"},
		{"skips a step", "FAIL", "would skip"},
	} {
		run := exec.Command(os.Args[0], "-test.v", "-test.run=^TestOneBody$")
		run.Env = append(os.Environ(), "WICK_BODY="+c.body)
		output, _ := run.CombinedOutput()
		said := string(output)
		if !strings.Contains(said, "\n--- "+c.verdict+": TestOneBody ") || !strings.Contains(said, c.says) {
			t.Errorf("a test that %s should %s, and say %q:\n%s", c.body, c.verdict, c.says, said)
		}
	}
}
