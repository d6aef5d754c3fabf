package cmd

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

var largeFile = flag.Int64("large-file", 20_000_000, "the bytes of the large file in TestALeak")

// TestALeak sends 300 files in folders and a large one, while the source's program and the desk are killed by turns.
func TestALeak(t *testing.T) {
	w := newNewsroom(t)
	d, mara := w.openSealedAlone()
	writeLeak(t, w.path("leak"), *largeFile)

	source := w.source("laptop")
	codename := source.begin()
	began := time.Now()
	source.say("/fast\nyes\n/bundle --keep-names leak")
	for !source.said("Send them as they are") && time.Since(began) < time.Minute+time.Duration(50**largeFile) {
		time.Sleep(50 * time.Millisecond)
	}
	t.Log("the review came after", time.Since(began))
	source.expect("Author: Ada Quill (in 300 files")
	source.say("yes")
	conversation := "/api/conversations/" + mara.await("/api/conversations?view=documents", `"id":"([0-9a-f]{32})"`)
	t.Log("the first bytes arrived after", time.Since(began))

	for sixth := int64(1); sixth < 5; sixth++ {
		saved := mara.awaitSaved(conversation, sixth**largeFile/6)
		t.Logf("at %d bytes the source has %s, and the desk %s", saved, source.memory(), d.memory())
		if source.said("Received in full") {
			t.Fatal("it has arrived before the last kill")
		}
		if sixth%2 == 0 {
			d.stop()
			w.start(d)
			continue
		}
		source.stop()
		source = w.source("laptop")
		source.say(codename + "\n/fast\nyes")
	}
	mara.awaitSaved(conversation, *largeFile)
	source.expect("Received in full by the newsroom: 301-files.bundle.tar")
	t.Log("the receipt came after", time.Since(began))
	mara.await(conversation, `"verdict":"(verified)"`)
	if entries := mara.do("GET", conversation, nil); strings.Count(entries, `"verdict"`) != 1 {
		t.Fatal("it began again:", entries)
	}

	position := mara.await(conversation, `"position":(\d+)[^{}]*"kind":"document"`)
	want := hashTree(t, w.path("leak"))
	for route, tree := range map[string]string{"/documents/" + position: "files/leak", "/export": "documents/" + position + "-301-files/files/leak"} {
		began := time.Now()
		mara.download(conversation+route, w.path("download"))
		downloaded := time.Now()
		said := w.run("lanternpost-editor", "open", "--key", "documents.key", "download", "opened")
		t.Log(route, "took", downloaded.Sub(began), "to download, and", time.Since(downloaded), "to open:", said)
		if got := hashTree(t, w.path("opened/"+tree)); len(got) != 301 || !maps.Equal(got, want) {
			t.Errorf("%s has %d files, and not those that were sent", route, len(got))
		}
		must.Succeed(t, os.RemoveAll(w.path("opened")))
	}
}

// openSealedAlone starts one desk, with a folder for documents, and an editor's program.
func (w *newsroom) openSealedAlone() (*desk, editor) {
	t := w.t
	must.Succeed(t, child.Build(".", w.bin, nil, "./lanternpost-editor"))
	key := must.Get(age.GenerateX25519Identity())(t)
	must.Succeed(t, os.WriteFile(w.path("documents.key"), []byte("\ufeff# a comment\r\n"+key.String()+"\r\n"), 0o600))
	must.Succeed(t, os.WriteFile(w.path("passphrase"), []byte("not that of the account"), 0o600))
	w.run("lanternpost-editor", inFolder("mara", "init")...)
	masthead := fmt.Sprintf("name = 'The Courier'\nno_spare_key = true\nrecipients = [%q]\nenrolment = %q\nrecovery = %q\n", key.Recipient(),
		w.run("lanternpost-editor", inFolder("mara", "enrolment-key")...), w.run("lanternpost-editor", "recovery-key", "recovery.key"))
	must.Succeed(t, os.WriteFile(w.path("masthead.toml"), []byte(masthead), 0o600))
	w.run("lanternpost-desk", "masthead", "masthead.toml", "root.key")
	d := w.desk(0, "service.key")
	settings, _, _ := bytes.Cut(must.Get(os.ReadFile(w.path(d.file)))(t), []byte("[bucket]"))
	must.Succeed(t, os.WriteFile(w.path(d.file), append(settings, "documents = 'documents'\n[[mirror]]\ndocuments = 'mirror'\n"...), 0o600))
	w.run("wick", "key", "certify", "root.key", "service.key", "--add", d.identity)
	w.run("wick", "cluster", "create", d.intakeFile)
	w.start(d)
	mara := w.getStarted("mara", "mara", []*desk{d})
	mara.await("/api/keys", `"ready":(true)`)
	return d, mara
}

func writeLeak(t *testing.T, dir string, large int64) {
	random := rand.NewChaCha8([32]byte{52})
	write := func(name, start string, size int64) {
		name = filepath.Join(dir, name)
		must.Succeed(t, os.MkdirAll(filepath.Dir(name), 0o700))
		f := must.Get(os.Create(name))(t)
		must.Get(io.Copy(f, io.MultiReader(strings.NewReader(start), io.LimitReader(random, size))))(t)
		must.Succeed(t, f.Close())
	}
	for i := range 300 {
		write(fmt.Sprintf("año %d/عقود %d/invoice %d.pdf", 2020+i%6, i%5, i), "%PDF-1.4 /Author(Ada Quill) ", int64(i*31))
	}
	write("año 2023/mail.pst", "", large)
}

func hashTree(t *testing.T, dir string) map[string]string {
	hashes := map[string]string{}
	must.Succeed(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f := must.Get(os.Open(filepath.Join(dir, name)))(t)
		defer f.Close()
		hash := sha256.New()
		_, err = io.Copy(hash, f)
		hashes[name] = string(hash.Sum(nil))
		return err
	}))
	return hashes
}

// awaitSaved waits for as long as the conversation's document keeps arriving.
func (e editor) awaitSaved(conversation string, least int64) (saved int64) {
	for saved < least {
		before := saved
		testnet.Eventually(e.desk.w.t, fmt.Sprint("more than ", before, " bytes"), func() bool {
			time.Sleep(100 * time.Millisecond)
			saved = must.Get(strconv.ParseInt(e.await(conversation, `"saved":(\d+)`), 10, 64))(e.desk.w.t)
			return saved > before
		})
	}
	return saved
}

// memory fails if a process has ever held much more than the stretching of a codename takes.
func (p *process) memory() string {
	status := string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.child.Pid())))(p.t))
	mebibytes := func(field string) int {
		return must.Get(strconv.Atoi(regexp.MustCompile(field + `:\s+(\d+)`).FindStringSubmatch(status)[1]))(p.t) >> 10
	}
	said := fmt.Sprintf("%d MiB (at most %d)", mebibytes("VmRSS"), mebibytes("VmHWM"))
	if mebibytes("VmHWM") > 700 {
		p.t.Error(p.child.Path, "has", said)
	}
	return said
}

func (e editor) download(route, file string) {
	t := e.desk.w.t
	request := must.Get(http.NewRequestWithContext(t.Context(), "GET", e.desk.url+route, nil))(t)
	request.Header.Set("Authorization", "Bearer "+e.token)
	response := must.Get(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Fatal(route, "gave", response.Status)
	}
	f := must.Get(os.Create(file))(t)
	must.Get(io.Copy(f, response.Body))(t)
	must.Succeed(t, f.Close())
}
