// Goproxy writes a checkout's last commit as the folder of a Go module proxy, which any web server can host.
// It takes the commit and not the files, so nothing private that lies in a checkout is published.
//
//	goproxy FOLDER [RELEASE [LAST-RELEASE]]
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
	"golang.org/x/mod/sumdb/dirhash"
	"golang.org/x/mod/zip"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 2 {
		log.Fatal("usage: goproxy FOLDER [RELEASE [LAST-RELEASE]]")
	}
	args := append(os.Args[1:], "", "")
	if err := write(args[0], args[1], args[2]); err != nil {
		log.Fatal("goproxy: ", err)
	}
}

func git(args ...string) (string, error) {
	cmd := exec.Command("git", args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	return strings.TrimSpace(string(out)), err
}

// An info is what a proxy says of one version.
type info struct {
	Version string
	Time    time.Time
}

// describe names the commit as Go would: by its release, or else as a pseudo-version after the last one.
func describe(clone, release, last string) (info, error) {
	said, err := git("-C", clone, "log", "-1", "--no-show-signature", "--format=%H %ct")
	if err != nil {
		return info{}, err
	}
	var commit string
	var seconds int64
	if _, err := fmt.Sscan(said, &commit, &seconds); err != nil {
		return info{}, err
	}
	at := time.Unix(seconds, 0).UTC()
	if release != "" {
		return info{"v" + release, at}, nil
	}
	if last != "" {
		last = "v" + last
	}
	return info{module.PseudoVersion("", last, at, commit[:12]), at}, nil
}

func write(folder, release, last string) error {
	clone, err := os.MkdirTemp("", "goproxy")
	if err != nil {
		return err
	}
	defer os.RemoveAll(clone)
	if _, err := git("-c", "advice.detachedHead=false", "clone", "--quiet", "--shared", "--config", "core.autocrlf=false", ".", clone); err != nil {
		return err
	}
	about, err := describe(clone, release, last)
	if err != nil {
		return err
	}
	mod, err := os.ReadFile(filepath.Join(clone, "go.mod"))
	if err != nil {
		return err
	}
	version := module.Version{Path: modfile.ModulePath(mod), Version: about.Version}
	var zipped bytes.Buffer
	if err := zip.CreateFromDir(&zipped, version, clone); err != nil {
		return err
	}

	folder = filepath.Join(folder, version.Path)
	stem := filepath.Join(folder, "@v", about.Version)
	text, _ := json.Marshal(about) // a name and a time always marshal
	err = errors.Join(
		os.MkdirAll(filepath.Dir(stem), 0o755),
		os.WriteFile(stem+".zip", zipped.Bytes(), 0o644),
		os.WriteFile(stem+".mod", mod, 0o644),
		os.WriteFile(stem+".info", text, 0o644),
		os.WriteFile(filepath.Join(folder, "@v", "list"), []byte(about.Version+"\n"), 0o644),
		os.WriteFile(filepath.Join(folder, "@latest"), text, 0o644),
	)
	if err != nil {
		return err
	}
	sum, err := dirhash.HashZip(stem+".zip", dirhash.DefaultHash)
	if err == nil {
		fmt.Println("Publish this line, which go.sum will have:", version.Path, version.Version, sum)
	}
	return err
}
