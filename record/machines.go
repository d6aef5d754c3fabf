package main

// What the sources, the editors and the faults need of the machines. storm_test.go has them all in one process.

import (
	"context"
	"io"
	"os/exec"
	"sync"
	"syscall"
)

type machinery interface {
	// build makes a world's machines, keys and spools, and starts its bucket.
	build(w *world)
	// execute runs a command to its end. The context is the command's own.
	execute(ctx context.Context, cmd *exec.Cmd) error
	// spawn starts a command. If that has no Stdout, its task has pipes.
	spawn(cmd *exec.Cmd) *task
	// cut drops all packets between two sets of machines, and returns what mends that.
	cut(these, those []*node) (mend func())
}

var machines machinery = namespaces{}

// A task is a program that has been started.
type task struct {
	pid    int
	in     io.Writer
	out    io.Reader
	signal func(syscall.Signal)
	wait   func() (status int) // anyone may call it, at any time
}

// namespaces are the machines of a real run: see world.go.
type namespaces struct{}

func (namespaces) execute(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }

func (namespaces) spawn(cmd *exec.Cmd) *task {
	t := &task{signal: func(s syscall.Signal) { cmd.Process.Signal(s) }}
	if cmd.Stdout == nil {
		t.in, _ = cmd.StdinPipe()
		t.out, _ = cmd.StdoutPipe()
	}
	must(cmd.Start())
	t.pid = cmd.Process.Pid
	t.wait = sync.OnceValue(func() int {
		cmd.Wait()
		return cmd.ProcessState.ExitCode()
	})
	return t
}
