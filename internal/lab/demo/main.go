// Demo runs a whole tip line on this machine: a lossy mix network, a sealed desk, an editor and a
// source, each the real program. It is what `make demo` starts, and it leaves nothing behind.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/pquerna/otp/totp"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/lanternpost"
)

const (
	editor       = "editor"
	documentsKey = "documents.key"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "demo:", err)
		os.Exit(1)
	}
}

type demo struct {
	*child.Group
	dir string
}

func run(ctx context.Context) (err error) {
	var d demo
	d.dir, err = os.MkdirTemp("", "lanternpost-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(d.dir)
	d.Group = child.NewGroup(ctx)
	defer d.Stop()

	fmt.Println("Starting 12 relays, 2 gateways and 3 authorities. Each relay and gateway drops one packet in ten.")
	address, err := d.start(`wick1[a-z2-7]+`, "wick-lab", "up", "--dir", d.dir, "--relays", "4", "--loss", "0.1", "--web")
	if err != nil {
		return err
	}
	fmt.Println("Starting the newsroom's desk, an editor's program and a source.")
	passphrase := strings.Join(strings.Fields(string(lanternpost.NewCodename()))[:4], " ")
	secret := (rand.Text() + rand.Text())[:32]
	if err := d.signMasthead(); err != nil {
		return err
	}
	desk, token, err := d.startDesk(passphrase, secret)
	if err != nil {
		return err
	}
	inbox, err := d.startEditor(address, desk, token)
	if err != nil {
		return err
	}
	source, err := d.start(`http://\S+`, "lanternpost", "--dir", d.path("source"), "--network", d.path("network.toml"), address)
	if err != nil {
		return err
	}
	link, err := d.hostPage(address)
	if err != nil {
		return err
	}
	fmt.Printf(`
Open these side by side. Ctrl-C stops everything and erases it.

  The link     %s
               (all that a source needs: the client runs in the browser)

  The program  %s
               (the same screens, from the program that a source can run instead)

  Documents    are sealed at the source. To open one that you download from the desk:
               age --decrypt -i %s -o NAME NAME.age
               (age is at https://age-encryption.org. A real newsroom keeps that key off its servers.)

  The desk     %s
               (the server. It takes the sign-in below, and can read no message)

  The inbox    %s
               (from the editor's own program, which has the keys)
               name        %s
               passphrase  %s
`, link, source, d.path(documentsKey), desk, inbox, editor, passphrase)
	return d.showCodes(secret)
}

func (d *demo) path(name string) string { return filepath.Join(d.dir, name) }

// start runs a program until the demo ends, and returns the first of its output that matches a pattern.
func (d *demo) start(pattern, name string, args ...string) (string, error) {
	found := make(chan string, 1)
	want := regexp.MustCompile(pattern)
	err := d.Start(&child.Process{Path: child.Beside(name), Args: args}, func(line string) {
		if want != nil && want.MatchString(line) {
			found <- want.FindString(line)
			want = nil
		}
	})
	if err != nil {
		return "", fmt.Errorf("%w: run `make demo`, which builds it", err)
	}
	select {
	case match := <-found:
		return match, nil
	case <-d.Done():
		return "", context.Cause(d)
	}
}

// signMasthead makes a key to seal documents to, as age-keygen would, and has the root vouch for it and for the editors' keys.
func (d *demo) signMasthead() error {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	keys, err := d.makeKeys()
	if err != nil {
		return err
	}
	masthead := keys + fmt.Sprintf("name = 'The Daily Example'\nno_spare_key = true\nrecipients = ['%s']\n[words]\nen = 'We read every tip. This one is only a demonstration.'\n", key.Recipient())
	err = errors.Join(
		os.WriteFile(d.path(documentsKey), []byte(key.String()+"\n"), 0o600),
		os.WriteFile(d.path("masthead.toml"), []byte(masthead), 0o600),
	)
	if err != nil {
		return err
	}
	_, err = child.Run(d, child.Beside("lanternpost-desk"), "masthead", d.path("masthead.toml"), d.path("service.key"))
	return err
}

// startDesk starts the desk, and sets up an account on it as an invited editor would. It returns that sign-in too.
func (d *demo) startDesk(passphrase, secret string) (desk, token string, err error) {
	config := fmt.Sprintf("intake = 'intake-0.toml'\nlisten = '%s'\ndocuments = 'documents'\nkeep_days = 90\n[[mirror]]\ndocuments = 'mirror'\n", loopback.Address())
	if err := os.WriteFile(d.path("desk.toml"), []byte(config), 0o600); err != nil {
		return "", "", err
	}
	desk, err = d.start(`http://[0-9.:]+`, "lanternpost-desk", "run", d.path("desk.toml"))
	if err != nil {
		return "", "", err
	}
	link, err := exec.Command(child.Beside("lanternpost-desk"), "invite", d.path("desk.toml"), editor, "--admin").Output()
	if err != nil {
		return "", "", err
	}
	// A code works once, so this takes the last one and leaves the present one for the visitor.
	if time.Now().Unix()%30 >= 27 {
		time.Sleep(3 * time.Second)
	}
	code, _ := totp.GenerateCode(secret, time.Now().Add(-30*time.Second))
	browser := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := browser.PostForm(strings.TrimSpace(string(link)), url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {code}})
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	if len(response.Cookies()) == 0 {
		page, _ := io.ReadAll(response.Body)
		return "", "", fmt.Errorf("the desk would not make an account:\n%s", page)
	}
	return desk, response.Cookies()[0].Value, nil
}

// showCodes stands in for the editor's phone.
func (d *demo) showCodes(secret string) error {
	defer fmt.Println()
	for shown := ""; ; {
		if code, _ := totp.GenerateCode(secret, time.Now()); code != shown {
			fmt.Printf("\r               code        %s   (it changes every 30 seconds)", code)
			shown = code
		}
		select {
		case <-time.After(time.Second):
		case <-d.Done():
			return context.Cause(d)
		}
	}
}
