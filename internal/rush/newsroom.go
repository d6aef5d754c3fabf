package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// stopLimit is how long a program has to stop before it is killed.
const stopLimit = 20 * time.Second

// programs are the processes of a run. If one of them ends, so does the run.
type programs struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	running sync.WaitGroup
}

func newPrograms(ctx context.Context) *programs {
	p := new(programs)
	p.ctx, p.fail = context.WithCancelCause(ctx)
	return p
}

func (p *programs) stop() {
	p.fail(nil)
	p.running.Wait()
}

// command prepares one of the programs beside this one.
func (p *programs) command(name string, args ...string) *exec.Cmd {
	self, _ := os.Executable()
	cmd := exec.CommandContext(p.ctx, filepath.Join(filepath.Dir(self), name), args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopLimit
	return cmd
}

// start runs a command, and gives each line of its output to a function.
func (p *programs) start(cmd *exec.Cmd, each func(line string)) error {
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w: run `make rush`, which builds it", err)
	}
	p.running.Go(func() {
		last := ""
		for lines := bufio.NewScanner(output); lines.Scan(); {
			last = lines.Text()
			each(last)
		}
		p.fail(errors.Join(fmt.Errorf("%s has stopped: %s", filepath.Base(cmd.Path), last), cmd.Wait()))
	})
	return nil
}

// A newsroom is a mix network, and a cluster of desks with a bucket.
type newsroom struct {
	network string // its file
	address string
	bucket  *httptest.Server
	desks   []desk
}

type desk struct {
	pid     int
	metrics string
}

func startNewsroom(p *programs, dir string) (*newsroom, error) {
	room := &newsroom{network: filepath.Join(dir, "network.toml")}
	found := make(chan string, 1)
	lab := p.command("wick-lab", "up", "--dir", dir, "--gateways", "6",
		"--relays", fmt.Sprint(*relays), "--intake", fmt.Sprint(*nodes), "--loss", fmt.Sprint(*loss))
	err := p.start(lab, func(line string) {
		if words := strings.Fields(line); len(words) == 2 && words[0] == "address" {
			found <- words[1]
		}
	})
	if err != nil {
		return nil, err
	}
	select {
	case room.address = <-found:
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}

	objects := s3mem.New()
	err = errors.Join(objects.CreateBucket("tips"), os.WriteFile(filepath.Join(dir, "credentials"), []byte("access\nsecret\n"), 0o600))
	room.bucket = httptest.NewServer(gofakes3.New(objects).Server())
	for i := 0; i < *nodes && err == nil; i++ {
		err = room.startDesk(p, dir, i)
	}
	return room, err
}

// startDesk starts a node. It adds an address for metrics to the lab's file, and changes no limit.
func (room *newsroom) startDesk(p *programs, dir string, i int) error {
	nodeFile := filepath.Join(dir, fmt.Sprintf("intake-%d.toml", i))
	deskFile := filepath.Join(dir, fmt.Sprintf("desk-%d.toml", i))
	node, readErr := os.ReadFile(nodeFile)
	metrics, metricsErr := freeAddress()
	listen, listenErr := freeAddress()
	if err := errors.Join(readErr, metricsErr, listenErr); err != nil {
		return err
	}
	node = regexp.MustCompile(`(?m)^metrics =.*$`).ReplaceAll(node, nil)
	node = fmt.Appendf(node, "metrics = %q\n", metrics)
	settings := fmt.Appendf(nil, "intake = %q\nlisten = %q\n[bucket]\nurl = %q\nregion = 'here'\ncredentials = 'credentials'\n",
		nodeFile, listen, room.bucket.URL+"/tips")
	if err := errors.Join(os.WriteFile(nodeFile, node, 0o600), os.WriteFile(deskFile, settings, 0o600)); err != nil {
		return err
	}
	cmd := p.command("lanternpost-desk", "run", deskFile)
	err := p.start(cmd, func(line string) {
		routine := strings.Contains(line, `"level":"INFO"`) || strings.Contains(line, "not serving yet")
		if !routine && p.ctx.Err() == nil {
			fmt.Printf("        node %d: %s\n", i, line)
		}
	})
	if err == nil {
		room.desks = append(room.desks, desk{cmd.Process.Pid, metrics})
	}
	return err
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// peakMemory returns the most that the process has ever had resident, mapped files included, or zero.
func (d desk) peakMemory() int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.pid))
	return int64(number(string(status), "VmHWM:")) << 10
}

// number returns the number that follows a name at the start of a line, or zero.
func number(text, name string) float64 {
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) >= 2 && words[0] == name {
			value, _ := strconv.ParseFloat(words[1], 64)
			return value
		}
	}
	return 0
}

func (d desk) scrape() string {
	client := http.Client{Timeout: 2 * time.Second}
	response, err := client.Get("http://" + d.metrics + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// String gives, for each figure, that of the node where it is highest.
func (room *newsroom) String() string {
	var peak, memory, granted, spool, waiting float64
	for _, d := range room.desks {
		metrics := d.scrape()
		peak = max(peak, float64(d.peakMemory()))
		memory = max(memory, number(metrics, "wick_intake_buffered_memory_bytes"))
		granted = max(granted, number(metrics, "wick_intake_granted_bytes"))
		spool = max(spool, number(metrics, "wick_intake_spool_bytes"))
		waiting = max(waiting, number(metrics, "wick_intake_uploads_waiting"))
	}
	const mib = 1 << 20
	return fmt.Sprintf("on one node: %.0f wait; MiB: %.0f granted, %.0f of streams in memory, %.0f of spool, %.0f of memory at the peak",
		waiting, granted/mib, memory/mib, spool/mib, peak/mib)
}
