package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/bundle/unpack"
)

func TestOpeningTakesAtMostHalfOfADiskWithLargeClusters(t *testing.T) {
	t.Parallel()
	const cluster = "131072"
	said := onDisk(t, 600, `truncate -s 100M image; mkfs.ext4 -q -b 4096 -O bigalloc -C `+cluster+` -N 2000 -m 0 image; mount -o loop image disk
		before=$(stat -fc %a disk); "$0" open bundle disk/opened || true; sync -f disk; echo "left: $((100 * $(stat -fc %a disk) / before))"`)
	_, left, _ := strings.Cut(said, "left: ")
	if must.Get(strconv.Atoi(strings.TrimSpace(left)))(t) < 50 {
		t.Fatalf("it has taken over half of the disk: %s", said)
	}
	if !strings.Contains(said, "are whole") && !strings.Contains(said, unpack.ErrRoom.Error()) {
		t.Error(said)
	}
}

func TestAllRoomOpensOntoADiskThatReportsNoSize(t *testing.T) {
	t.Parallel()
	said := onDisk(t, 2, `mount -t ramfs none disk; "$0" open --all-room bundle disk/opened || true`)
	if strings.Contains(said, unpack.ErrRoom.Error()) {
		t.Fatal("a disk with no size is taken for full")
	}
	if !strings.Contains(said, "are whole") {
		t.Error(said)
	}
}

func TestCtrlCEndsThePromptForThePassphrase(t *testing.T) {
	t.Parallel()
	keys := must.Get(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))(t)
	defer keys.Close()
	fd := int(keys.Fd())
	must.Succeed(t, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	terminal := must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", must.Get(unix.IoctlGetUint32(fd, unix.TIOCGPTN))(t)), os.O_RDWR|unix.O_NOCTTY, 0))(t)
	defer terminal.Close()
	echoes := func() bool { return must.Get(unix.IoctlGetTermios(fd, unix.TCGETS))(t).Lflag&unix.ECHO != 0 }
	program := exec.CommandContext(t.Context(), built(t), "--dir", t.TempDir(), "init")
	program.Stdin = terminal
	must.Succeed(t, program.Start())
	testnet.Eventually(t, "it asks", func() bool { return !echoes() })
	must.Succeed(t, program.Process.Signal(os.Interrupt))
	patience := time.AfterFunc(10*time.Second, func() { program.Process.Kill() })
	program.Wait()
	if !patience.Stop() {
		t.Fatal("it goes on waiting after Ctrl-C")
	}
	if !echoes() {
		t.Error("the terminal is left with no echo")
	}
}

func built(t *testing.T) (program string) {
	bin := t.TempDir()
	must.Succeed(t, child.Build(".", bin, nil, "."))
	return filepath.Join(bin, "lanternpost-editor")
}

// onDisk runs a script with mounts of its own, which takes root. Its folder has a bundle of so many mails, and $0 is the program.
func onDisk(t *testing.T, mails int, script string) string {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	files := make([]bundle.File, mails)
	for i := range files {
		files[i] = bundle.File{Path: fmt.Sprint(i, ".eml"), Size: 4, Open: func() io.Reader { return strings.NewReader("mail") }}
	}
	run := exec.Command("unshare", "--mount", "sh", "-ec", "mkdir disk; "+script, built(t))
	run.Dir = t.TempDir()
	packed := must.Get(io.ReadAll(must.Get(bundle.New(files))(t).Reader()))(t)
	must.Succeed(t, os.WriteFile(filepath.Join(run.Dir, "bundle"), packed, 0o600))
	said, err := run.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return string(said)
}

func TestAKeyIsReadFromAPipe(t *testing.T) {
	r, w, err := os.Pipe()
	must.Succeed(t, err)
	defer r.Close()
	fmt.Fprintln(w, must.Get(age.GenerateX25519Identity())(t))
	w.Close()
	if keys, err := readDocumentKeys(fmt.Sprint("/dev/fd/", r.Fd())); len(keys) != 1 {
		t.Errorf("it gives %d keys, and %v", len(keys), err)
	}
}
