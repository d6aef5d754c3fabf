package hostile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
)

const (
	// childVariable holds a child's part, as JSON.
	childVariable = "WICK_HOSTILE_CHILD"
	// clockTick is the unit of the times in /proc.
	clockTick = 10 * time.Millisecond
)

// A part is what a child process plays. One field is set.
type part struct {
	Desk    *deskSettings `json:",omitempty"`
	Assault *assault      `json:",omitempty"`
}

// PlayIfAsked does not return in a process that an attack of this package has started. Such a
// process runs until its standard input ends. stage runs a play as a test would be run.
func PlayIfAsked(stage func(dir string, play func(testnet.T)) error) {
	text, asked := os.LookupEnv(childVariable)
	if !asked {
		return
	}
	var p part
	err := json.Unmarshal([]byte(text), &p)
	go func() {
		io.Copy(io.Discard, os.Stdin)
		os.Exit(0) // as abruptly as an attacker would, and a desk must bear that too
	}()
	switch {
	case p.Desk != nil:
		err = p.Desk.serve()
	case p.Assault != nil:
		err = stage(p.Assault.Dir, p.Assault.mount)
	}
	fmt.Fprintln(os.Stderr, "the child has stopped early:", err)
	os.Exit(1)
}

// A child is this same program, playing a part in a process of its own, so that its processor time
// and its memory are its own too.
type child struct {
	pid  int
	log  string
	stop func() error
}

// startChild starts one, which is stopped when the play ends. It is an error if it stops by itself.
func startChild(t testnet.T, p part, environment ...string) *child {
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))(t)
	defer log.Close()
	cmd := exec.Command(must.Get(os.Executable())(t), os.Args[1:]...)
	cmd.Env = append(os.Environ(), childVariable+"="+string(must.Get(json.Marshal(p))(t)))
	cmd.Env = append(cmd.Env, environment...)
	cmd.Stderr = log
	lifeline := must.Get(cmd.StdinPipe())(t)
	must.Succeed(t, cmd.Start())

	c := &child{pid: cmd.Process.Pid, log: log.Name()}
	c.stop = sync.OnceValue(func() error { return errors.Join(lifeline.Close(), cmd.Wait()) })
	t.Cleanup(func() {
		if err := c.stop(); err != nil {
			said := c.said()
			t.Error(err, ": ", said[max(len(said)-4000, 0):])
		}
	})
	return c
}

// said returns the child's log so far.
func (c *child) said() string {
	text, _ := os.ReadFile(c.log) // one that cannot be read says nothing
	return string(text)
}

// processorTime returns what a process has used so far. It is zero where there is no /proc.
func processorTime(pid int) time.Duration {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, afterName, _ := strings.Cut(string(stat), ") ")
	fields := strings.Fields(afterName)
	const userField, systemField = 11, 12
	if len(fields) <= systemField {
		return 0
	}
	user, _ := strconv.Atoi(fields[userField])
	system, _ := strconv.Atoi(fields[systemField])
	return time.Duration(user+system) * clockTick
}

// peakMemory returns the most bytes that a process has had resident, likewise.
func peakMemory(pid int) float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	fmt.Sscan(rest, &kib)
	return kib * 1024
}
