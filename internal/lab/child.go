package lab

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stopGrace is how long a process gets to shut down before it is killed.
const stopGrace = 10 * time.Second

// A child is one process of a plan, through all its lives.
type child struct {
	args     []string // for this same program
	env      []string
	niceness int
	logPath  string
	crashes  chan error // told, if it has room, when the process fails by itself

	mu   sync.Mutex
	life *life // the latest
}

type life struct {
	process *os.Process
	doomed  atomic.Bool // the lab is ending it
	ended   chan struct{}
	err     error // set before ended is closed
}

func (l *life) over() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// start begins a new life, with extra arguments, unless the child is running.
func (c *child) start(extra ...string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life != nil && !c.life.over() {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(c.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(program, slices.Concat(c.args, extra)...)
	cmd.Env = slices.Concat(c.env, os.Environ()) // the operator's settings win
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = childAttributes()

	l := &life{ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel ends a child with the thread that started it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			c.bury(l, cmd.Wait())
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	l.process = cmd.Process
	c.life = l
	if c.niceness > 0 {
		syscall.Setpriority(syscall.PRIO_PGRP, l.process.Pid, c.niceness) // the group, so as to reach every thread; best effort
	}
	return nil
}

func (c *child) bury(l *life, err error) {
	defer close(l.ended)
	if err == nil || l.doomed.Load() {
		return
	}
	l.err = fmt.Errorf("%w; see %s", err, c.logPath)
	select {
	case c.crashes <- l.err:
	default:
	}
}

func (c *child) latest() *life {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.life
}

// signal sends a signal to the child, if it is running.
func (c *child) signal(s syscall.Signal) {
	if l := c.latest(); l != nil {
		l.process.Signal(s) // it fails only if the process has ended
	}
}

// end sends a fatal signal, and returns once the process has gone.
func (c *child) end(s syscall.Signal) {
	l := c.latest()
	if l == nil {
		return
	}
	l.doomed.Store(true)
	l.process.Signal(s)
	l.process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { l.process.Kill() }).Stop()
	<-l.ended
}

// await waits for the child to end by itself, and reports whether it failed.
func (c *child) await(ctx context.Context) error {
	l := c.latest()
	if l == nil {
		return nil
	}
	select {
	case <-l.ended:
		return l.err
	case <-ctx.Done():
		return fmt.Errorf("%w; see %s", ctx.Err(), c.logPath)
	}
}
