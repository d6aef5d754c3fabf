package hostile

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// childVariable holds a child's part, as JSON.
const childVariable = "WICK_HOSTILE_CHILD"

// A part is what a child process plays. One field is set.
type part struct {
	Desk    *deskSettings `json:",omitempty"`
	Assault *assault      `json:",omitempty"`
}

// PlayIfAsked does not return in a process that an attack of this package has started. Such a
// process runs until its standard input ends. stage runs a play as a test would be run.
func PlayIfAsked(stage func(dir string, play func(testnet.T)) error) {
	child.PlayIfAsked(childVariable, func(p part) (err error) {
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
		return fmt.Errorf("the child has stopped early: %v", err)
	})
}

// startChild has this same program play a part in a process of its own, so that its processor time
// and its memory are its own too. It is stopped when the play ends, and must not stop by itself.
func startChild(t testnet.T, p part, environment ...string) *child.Process {
	c := child.Again(childVariable, p)
	c.Env = append(c.Env, environment...)
	c.Log = filepath.Join(t.TempDir(), "log")
	must.Succeed(t, c.Start())
	t.Cleanup(func() {
		if err := c.HangUp(context.Background()); err != nil {
			said := logOf(c)
			t.Error(err, ": ", said[max(len(said)-4000, 0):])
		}
	})
	return c
}

// logOf returns a child's log so far.
func logOf(c *child.Process) string {
	text, _ := os.ReadFile(c.Log) // one that cannot be read says nothing
	return string(text)
}
