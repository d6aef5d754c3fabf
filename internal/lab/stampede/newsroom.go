package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/loopback"
)

// stopLimit is how long a program has to stop before it is killed.
const stopLimit = 20 * time.Second

// program prepares one of the programs beside this one, which `make stampede` builds.
func program(name string, args ...string) *child.Process {
	return &child.Process{Path: child.Beside(name), Args: args, Grace: stopLimit}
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

func startNewsroom(p *child.Group, dir string) (*newsroom, error) {
	room := &newsroom{network: filepath.Join(dir, "network.toml")}
	found := make(chan string, 1)
	lab := program("wick-lab", "up", "--dir", dir, "--gateways", "6",
		"--relays", fmt.Sprint(*relays), "--intake", fmt.Sprint(*nodes), "--loss", fmt.Sprint(*loss))
	err := p.Start(lab, func(line string) {
		if words := strings.Fields(line); len(words) == 2 && words[0] == "address" {
			found <- words[1]
		}
	})
	if err != nil {
		return nil, err
	}
	select {
	case room.address = <-found:
	case <-p.Done():
		return nil, context.Cause(p)
	}

	objects := s3mem.New()
	err = errors.Join(objects.CreateBucket("tips"), objects.CreateBucket("mirror"), os.WriteFile(filepath.Join(dir, "credentials"), []byte("access\nsecret\n"), 0o600))
	room.bucket = httptest.NewServer(gofakes3.New(objects).Server())
	for i := 0; i < *nodes && err == nil; i++ {
		err = room.startDesk(p, dir, i)
	}
	return room, err
}

// startDesk starts a node. It adds an address for metrics to the lab's file, and changes no limit.
func (room *newsroom) startDesk(p *child.Group, dir string, i int) error {
	nodeFile := filepath.Join(dir, fmt.Sprintf("intake-%d.toml", i))
	deskFile := filepath.Join(dir, fmt.Sprintf("desk-%d.toml", i))
	node, err := os.ReadFile(nodeFile)
	if err != nil {
		return err
	}
	metrics := loopback.Address()
	listen := loopback.Address()
	node = regexp.MustCompile(`(?m)^metrics =.*$`).ReplaceAll(node, nil)
	node = fmt.Appendf(node, "metrics = %q\n", metrics)
	settings := fmt.Appendf(nil, "intake = %q\nlisten = %q\n[bucket]\nurl = '%s/tips'\n%s[[mirror]]\nurl = '%[3]s/mirror'\n%[4]s",
		nodeFile, listen, room.bucket.URL, "region = 'here'\ncredentials = 'credentials'\n")
	if err := errors.Join(os.WriteFile(nodeFile, node, 0o600), os.WriteFile(deskFile, settings, 0o600)); err != nil {
		return err
	}
	cmd := program("lanternpost-desk", "run", deskFile)
	err = p.Start(cmd, func(line string) {
		routine := strings.Contains(line, `"level":"INFO"`) || strings.Contains(line, "not serving yet")
		if !routine && p.Err() == nil {
			fmt.Printf("        node %d: %s\n", i, line)
		}
	})
	if err == nil {
		room.desks = append(room.desks, desk{cmd.Pid(), metrics})
	}
	return err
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
		peak = max(peak, child.PeakMemory(d.pid))
		memory = max(memory, number(metrics, "wick_intake_buffered_memory_bytes"))
		granted = max(granted, number(metrics, "wick_intake_granted_bytes"))
		spool = max(spool, number(metrics, "wick_intake_spool_bytes"))
		waiting = max(waiting, number(metrics, "wick_intake_uploads_waiting"))
	}
	const mib = 1 << 20
	return fmt.Sprintf("on one node: %.0f wait; MiB: %.0f granted, %.0f of streams in memory, %.0f of spool, %.0f of memory at the peak",
		waiting, granted/mib, memory/mib, spool/mib, peak/mib)
}
