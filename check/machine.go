package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick"
	"example.org/wick/internal/rigs/child"
)

// The places of the knobs in a machine's file of them: see knobs.toml.
const (
	clockKnob  = 0  // seconds added to the time of day
	syncKnob   = 8  // nanoseconds added to each fsync
	lossKnob   = 16 // the percentage of its packets that it loses
	hurryKnob  = 24 // if not zero, chores that come round every five minutes or more come thirty times as often; from 2, old files go too
	replayKnob = 32 // the percentage of its packets that it follows with an old one
	errorKnob  = 40 // the percentage of its writes and syncs that fail
	tearKnob   = 48 // the percentage of its writes that are torn, by a power cut in their midst
	knobsSize  = 56
)

// diskSize is enough for an intake node not to push back.
const diskSize = 2 << 30

// The main thread must stay in the network namespace that routes between the machines.
func init() { runtime.LockOSThread() }

// A machine runs one program, in a network namespace of its own. If it has a disk, that is an ext4
// file system on a loop device, so that a power cut loses what a real one would.
type machine struct {
	w       *world
	name    string
	kind    string
	ip      string
	program []string
	process child.Process
	disk    string    // where it is mounted, or empty
	cell    wick.Cell // of an intake machine
	spare   bool      // an intake machine that is not a member at present
	knobs   *os.File
	inside  chan func() // run on a thread in the namespace

	rotten         bool     // bits of its disk have been flipped
	saidWhileSound []string // what it had logged of damage by then

	// busy is held by a fault that stops the program or touches the disk.
	busy sync.Mutex

	mu      sync.Mutex
	wanted  bool // to be running
	ailing  bool // it has cause to stop: since the program started, its disk has been full or failing, or it was removed
	mended  bool // that cause has passed, so its next life has none
	excuses int  // it may stop by itself so many times, but not in a loop
}

// connect gives the machine its namespace, and a link to the router, which is process 1's.
func (m *machine) connect(n int) (err error) {
	m.ip = fmt.Sprintf("10.201.%d.2", n)
	m.inside = make(chan func())
	router := fmt.Sprintf("10.201.%d.1", n)
	go func() {
		runtime.LockOSThread()
		for fn := range m.inside {
			fn()
		}
	}()
	m.do(func() {
		err = unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			err = shell(`ip link set lo up; ip link add name eth0 type veth peer name $1 netns 1
				ip address add $2/24 dev eth0; ip link set eth0 up; ip route add default via $3`, m.name, m.ip, router)
		}
	})
	if err != nil {
		return err
	}
	m.knobs, err = os.Create(filepath.Join(m.w.scratch, m.name+".knobs"))
	if err != nil {
		return err
	}
	return errors.Join(m.knobs.Truncate(knobsSize), shell(`ip address add $2/24 dev $1; ip link set $1 up`, m.name, router))
}

func (m *machine) address() string { return m.ip + ":4700" }

func (m *machine) clusterAddress() string { return above(m.address(), clusterPort) }

// file is the node's TOML file.
func (m *machine) file() string { return filepath.Join(m.w.mark.Plan, m.name+".toml") }

func (m *machine) deskFile() string {
	return filepath.Join(m.w.mark.Plan, strings.Replace(m.name, "intake", "desk", 1)+".toml")
}

func (m *machine) do(fn func()) {
	done := make(chan struct{})
	m.inside <- func() { fn(); close(done) }
	<-done
}

func shell(script string, args ...string) error {
	return command("sh", append([]string{"-ec", script, "sh"}, args...)...)
}

func (m *machine) turn(knob, value int64) {
	_, err := m.knobs.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(value)), knob)
	m.w.must(err)
}

func (m *machine) format() error {
	m.disk = filepath.Join(m.w.scratch, m.name)
	return shell(`truncate -s $2 $1.image; mkfs.ext4 -q -m 0 $1.image; mkdir $1; mount -o loop $1.image $1`, m.disk, fmt.Sprint(diskSize))
}

// data is the folder that the program keeps on the disk.
func (m *machine) data() string { return filepath.Join(m.disk, "spool") }

// failDisk stops the file system dead, without writing what has not been synced.
func (m *machine) failDisk() {
	const (
		shutdown   = 0x8004587d // EXT4_IOC_SHUTDOWN
		noLogFlush = 2          // its harshest mode
	)
	m.ail()
	dir, err := os.Open(m.disk)
	m.w.must(err)
	if err == nil {
		m.w.must(errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noLogFlush), dir.Close()))
	}
}

// remount replays the file system's journal, as a boot would. The program must be stopped.
func (m *machine) remount() {
	// A child that is being started may hold the folder open for a moment.
	m.w.must(shell(`for try in 1 2 3 4 5; do umount $1 && break; sleep 1; done; mount -o loop $1.image $1`, m.disk))
}

func (m *machine) ail() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ailing = true
	m.mended = false
}

func (m *machine) mend() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mended = true
}

func (m *machine) excuseOnce() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.excuses++
}

// start runs the program, and again a second after it stops by itself, as an init system would.
func (m *machine) start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wanted = true
	m.ailing = false
	m.launch()
}

// install prepares the machine to run its program.
func (m *machine) install() error {
	log, err := os.Create(m.logFile())
	m.process = child.Process{
		Path: m.program[0], Args: m.program[1:], Env: []string{"CHECK_KNOBS=" + m.knobs.Name(), "GOMAXPROCS=2"},
		Output: log, Grace: 30 * time.Second, Thread: m.do, Ended: m.ended,
	}
	return err
}

func (m *machine) launch() {
	if m.wanted && m.process.Pid() == 0 {
		m.ailing = m.ailing && !m.mended
		fmt.Fprintln(m.process.Output, "--- started at", time.Now().Format("15:04:05.000"))
		m.w.must(m.process.Start())
	}
}

func (m *machine) ended(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.wanted || err == nil && m.kind == "source" { // which exits when it has finished
		return
	}
	switch {
	case m.ailing:
	case m.excuses > 0:
		m.excuses--
	default:
		m.w.write(line{Kind: crashed, Text: fmt.Sprintf("%s (%v): see its log", m.name, err)})
	}
	time.AfterFunc(time.Second, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.launch()
	})
}

// stop ends the program with SIGKILL or SIGTERM, and waits for it.
func (m *machine) stop(sig syscall.Signal) {
	m.mu.Lock()
	m.wanted = false
	m.mu.Unlock()
	if sig == syscall.SIGKILL {
		m.process.Kill()
		return
	}
	err := m.process.Stop()
	m.mu.Lock()
	defer m.mu.Unlock()
	if stoppedBadly(err) && !m.ailing && m.excuses == 0 {
		m.w.write(line{Kind: crashed, Text: fmt.Sprintf("%s, when asked to stop (%v): see its log", m.name, err)})
	}
}

// stoppedBadly reports whether a program that was asked to stop panicked, or had to be killed.
func stoppedBadly(err error) bool {
	const panicked = 2
	var exit *exec.ExitError
	return errors.As(err, &exit) && (exit.ExitCode() == panicked || exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL)
}

func (m *machine) logFile() string { return filepath.Join(m.w.Out, "logs", m.name+".log") }

// logged returns the lines of the program's log that have a text.
func (m *machine) logged(text string) (lines []string) {
	log, err := os.ReadFile(m.logFile())
	m.w.must(err)
	for l := range strings.Lines(string(log)) {
		if strings.Contains(l, text) {
			lines = append(lines, strings.TrimSpace(l))
		}
	}
	return lines
}

// signal returns the program's process ID, or zero if it is not running.
func (m *machine) signal(sig syscall.Signal) int {
	if m.process.Signal(sig) != nil {
		return 0
	}
	return m.process.Pid()
}
