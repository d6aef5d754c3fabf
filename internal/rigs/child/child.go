// Package child is the one starter of processes, for the lab, the check, the demonstration and the
// tests. It builds programs, and starts, logs, pauses, kills, restarts and reaps them.
//
// It promises that on Linux no child outlives this process, however that ends. It judges nothing
// and imports nothing of Wick's, so the judges that use it stay independent. Nothing shipped links it.
package child

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const defaultGrace = 10 * time.Second

// A Process is one program through all its lives. Its methods act on the latest life, and are safe
// to call side by side, but for Start with itself.
type Process struct {
	Path string
	Args []string
	Env  []string // beyond this process's own
	Dir  string

	Log    string    // the file to which its output is added
	Output io.Writer // takes the output if there is no Log

	Niceness int
	Grace    time.Duration // how long Stop waits before it kills, if not ten seconds
	// Thread, if set, runs a function on a thread that never ends. The child gets that thread's namespaces.
	Thread func(func())
	// Ended, if set, is told when the process ends unasked. The error is nil if it succeeded.
	Ended func(error)

	latest atomic.Pointer[life]
}

type life struct {
	cmd    *exec.Cmd
	input  io.WriteCloser
	doomed atomic.Bool // it has been asked to end
	ended  chan struct{}
	err    error // set before ended is closed
}

// Start begins a new life, with extra arguments, unless the process is running.
func (p *Process) Start(extra ...string) error {
	if p.Pid() != 0 {
		return nil
	}
	cmd := exec.Command(p.Path, slices.Concat(p.Args, extra)...)
	cmd.Env = append(os.Environ(), p.Env...)
	cmd.Dir = p.Dir
	cmd.SysProcAttr = attributes()
	cmd.Stdout = p.Output
	if p.Log != "" {
		log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer log.Close()
		cmd.Stdout = log
	}
	cmd.Stderr = cmd.Stdout
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	started := make(chan error)
	go p.live(&life{cmd: cmd, input: input, ended: make(chan struct{})}, started)
	return <-started
}

func (p *Process) live(l *life, started chan<- error) {
	// The kernel ends a child with the thread that started it, so that thread must be kept.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var err error
	if p.Thread == nil {
		err = l.cmd.Start()
	} else {
		p.Thread(func() { err = l.cmd.Start() })
	}
	if err != nil {
		started <- err
		return
	}
	if p.Niceness != 0 {
		syscall.Setpriority(syscall.PRIO_PGRP, l.cmd.Process.Pid, p.Niceness) // the group, so as to reach every thread; best effort
	}
	p.latest.Store(l)
	started <- nil

	defer close(l.ended)
	l.err = p.explain(l.cmd.Wait())
	if p.Ended != nil && !l.doomed.Load() {
		p.Ended(l.err)
	}
}

func (p *Process) explain(err error) error {
	if err == nil || p.Log == "" {
		return err
	}
	return fmt.Errorf("%w; see %s", err, p.Log)
}

// Pid returns the process's ID, or zero if it is not running.
func (p *Process) Pid() int {
	l := p.latest.Load()
	if l == nil {
		return 0
	}
	select {
	case <-l.ended:
		return 0
	default:
		return l.cmd.Process.Pid
	}
}

// Write writes to the standard input of a process that has been started.
func (p *Process) Write(b []byte) (int, error) { return p.latest.Load().input.Write(b) }

// Signal fails if the process is not running.
func (p *Process) Signal(s syscall.Signal) error {
	l := p.latest.Load()
	if l == nil {
		return os.ErrProcessDone
	}
	return l.cmd.Process.Signal(s)
}

// Pause returns once the process stands still, so that its disk can be copied.
func (p *Process) Pause() error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return awaitPause(p.latest.Load().cmd.Process.Pid)
}

// Resume undoes Pause.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// Wait waits for the process to end, and reports whether it failed.
func (p *Process) Wait(ctx context.Context) error {
	l := p.latest.Load()
	if l == nil {
		return nil
	}
	select {
	case <-l.ended:
		return l.err
	case <-ctx.Done():
		return p.explain(ctx.Err())
	}
}

// Stop asks the process to end, even a paused one, and kills it if it does not. It returns once the
// process has gone, with an error unless that went well.
func (p *Process) Stop() error {
	l, first := p.doom()
	if l == nil {
		return nil
	}
	l.cmd.Process.Signal(syscall.SIGTERM) // signals fail only if the process has ended
	l.cmd.Process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(cmp.Or(p.Grace, defaultGrace), func() { l.cmd.Process.Kill() }).Stop()
	<-l.ended
	if !first {
		return nil
	}
	return l.err
}

// Kill ends the process with no warning, and returns once it has gone. It is an error if the
// process had already stopped by itself.
func (p *Process) Kill() error {
	l, first := p.doom()
	if l == nil {
		return nil
	}
	l.cmd.Process.Kill()
	<-l.ended
	if first && l.cmd.ProcessState.Exited() {
		return fmt.Errorf("%s %s had stopped by itself: %v", filepath.Base(p.Path), p.Args, l.cmd.ProcessState)
	}
	return nil
}

// HangUp closes the process's standard input, and waits for it to end by itself.
func (p *Process) HangUp(ctx context.Context) error {
	p.latest.Load().input.Close() // it is closed already if the process has ended
	return p.Wait(ctx)
}

// doom marks the latest life as asked to end. Only the first to ask is told how that went.
func (p *Process) doom() (l *life, first bool) {
	l = p.latest.Load()
	return l, l != nil && !l.doomed.Swap(true)
}
