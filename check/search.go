package main

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
)

type searchCmd struct {
	Pid     int      `required:"" help:"A running 'check service', or desk."`
	Dir     string   `required:"" help:"The folder that has its spool, and its documents."`
	Source  []string `required:"" help:"The sources' hosts. None may run any other node."`
	Records string   `required:""`
}

// Run looks for the sources' addresses and folders in the service's memory and on its disk, and
// for what they said on its disk alone. An address's four bare bytes would turn up by chance, so it
// is sought as text and in the sixteen bytes that Go keeps it in.
func (c *searchCmd) Run() error {
	r, err := newRecorder(c.Records, process{Name: "search"}, 0)
	if err != nil {
		return err
	}
	needles := map[string]string{whereabouts + "-": "a source's folder"}
	for _, host := range c.Source {
		ips, err := net.LookupIP(host)
		if err != nil {
			return err
		}
		for _, ip := range ips {
			needles[ip.String()+":"] = "the address " + ip.String()
			needles[string(ip.To16())] = "the bytes of " + ip.String()
		}
	}
	look := func(where string, in io.ReaderAt, from, to int64) {
		const (
			piece   = 1 << 20
			overlap = 64
		)
		b := make([]byte, piece+overlap)
		for ; from < to; from += piece {
			n, _ := in.ReadAt(b[:min(int64(len(b)), to-from)], from) // memory may be unmapped meanwhile
			for needle, what := range needles {
				if bytes.Contains(b[:n], []byte(needle)) {
					r.write(line{Kind: found, Text: what + " is in " + where})
					delete(needles, needle)
				}
			}
		}
	}

	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", c.Pid))
	if err != nil {
		return err
	}
	mem, err := os.Open(fmt.Sprintf("/proc/%d/mem", c.Pid))
	if err != nil {
		return err
	}
	defer mem.Close()
	for row := range strings.Lines(string(maps)) {
		var from, to int64
		var mode string
		if _, err := fmt.Sscanf(row, "%x-%x %s", &from, &to, &mode); err == nil && mode == "rw-p" {
			look("the service's memory", mem, from, to)
		}
	}

	needles[canary] = "a message, not encrypted,"
	err = filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if b, err := os.ReadFile(path); err == nil { // the spool's files come and go
			look(path, bytes.NewReader(b), 0, int64(len(b)))
		}
		return nil
	})
	if err == nil {
		r.write(line{Kind: searched})
	}
	return err
}
