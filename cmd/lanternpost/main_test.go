package main

import (
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"syscall"
	"testing"

	"example.org/wick/lanternpost/words"
)

// What runs on a source's computer must stay small enough to audit.
func TestNeitherEtcdNorTheLabIsLinked(t *testing.T) {
	unwanted := regexp.MustCompile(`(?m)^(go\.etcd\.io/|example\.org/wick/(intake|internal/(service|lab|rigs))).*`)
	for _, system := range []string{"linux", "darwin", "windows"} {
		list := exec.CommandContext(t.Context(), "go", "list", "-deps")
		list.Env = append(os.Environ(), "GOOS="+system)
		list.Stderr = t.Output()
		packages, err := list.Output()
		if err != nil {
			t.Fatal(err)
		}
		if found := unwanted.FindAll(packages, -1); found != nil {
			t.Errorf("on %s it links %s", system, found)
		}
	}
}

func TestAChatDoesNotDieOfABrokenPipe(t *testing.T) {
	new(chatCmd).Run(t.Context(), &cli{Dir: t.TempDir()}, words.English) // it has no network, and gets no further
	if !signal.Ignored(syscall.SIGPIPE) {
		t.Error("it would, with the terminal raw")
	}
}
