package record

// This file reads what Linux has counted. Whatever it does not say is zero.

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Processors is the time of some processors together, in the kernel's ticks.
type Processors struct {
	All    int64 `json:"all"`
	Idle   int64 `json:"idle"`
	Stolen int64 `json:"stolen"` // a virtual machine had work, and its host ran something else
}

// Add adds more to p, so many times.
func (p *Processors) Add(more Processors, times int64) {
	p.All += times * more.All
	p.Idle += times * more.Idle
	p.Stolen += times * more.Stolen
}

// CPUs are the numbers of the processors that a host uses: those on which nodes run, and those that only the lab's users have.
type CPUs struct{ Nodes, Lab []int }

func (c CPUs) read() (nodes, lab Processors) {
	if len(c.Nodes)+len(c.Lab) == 0 {
		return nodes, lab
	}
	stat, _ := os.ReadFile("/proc/stat")
	return timeOf(c.Nodes, string(stat)), timeOf(c.Lab, string(stat))
}

// timeOf adds up some processors' lines of /proc/stat.
func timeOf(cpus []int, stat string) (p Processors) {
	const idle = 3
	const awaitingDisk = 4
	const stolen = 7
	for _, cpu := range cpus {
		_, line, _ := strings.Cut(stat, "\ncpu"+strconv.Itoa(cpu)+" ")
		ticks := numbers(line, stolen+1)
		for _, n := range ticks {
			p.All += n
		}
		p.Idle += ticks[idle] + ticks[awaitingDisk]
		p.Stolen += ticks[stolen]
	}
	return p
}

// cpuTime is in microseconds.
func cpuTime() (all, kernel int64) {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return (usage.Utime.Nano() + usage.Stime.Nano()) / 1000, usage.Stime.Nano() / 1000
}

// runnable returns the microseconds that this process's threads have waited for a processor.
func runnable() (waited int64) {
	const waitField = 1
	threads, _ := filepath.Glob("/proc/self/task/*")
	for _, thread := range threads {
		waited += numbersIn(thread+"/schedstat", waitField+1)[waitField]
	}
	return waited / 1000
}

type disk struct {
	written int64 // bytes
	busy    int64 // microseconds
}

// diskUnder describes the disk that holds dir.
// Linux's count for one process is no use: that takes a whole run of cached pages for written when one of them is.
func diskUnder(dir string) disk {
	const sectorsField = 6
	const busyField = 9
	const sector = 512
	var info unix.Stat_t
	if dir == "" || unix.Stat(dir, &info) != nil {
		return disk{}
	}
	device := uint64(info.Dev)
	counts := numbersIn(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)), busyField+1)
	return disk{written: counts[sectorsField] * sector, busy: counts[busyField] * 1000}
}

// numbersIn returns the first n words of a file.
func numbersIn(path string, n int) []int64 {
	text, _ := os.ReadFile(path)
	return numbers(string(text), n)
}

func numbers(text string, n int) []int64 {
	numbers := make([]int64, 0, n)
	for word := range strings.FieldsSeq(text) {
		if len(numbers) == n {
			break
		}
		number, _ := strconv.ParseInt(word, 10, 64)
		numbers = append(numbers, number)
	}
	return numbers[:n]
}

// peakRSS is in bytes. It does not ask getrusage, whose answer starts from the
// size of the parent process.
func peakRSS() int64 {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, found := strings.Cut(string(status), "VmHWM:")
	if !found {
		_, rest, _ = strings.Cut(string(status), "VmRSS:")
	}
	var kib int64
	fmt.Sscan(rest, &kib)
	return kib << 10
}
