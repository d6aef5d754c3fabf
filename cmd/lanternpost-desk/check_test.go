package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testmail"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
)

func TestCheckSaysWhatToDo(t *testing.T) {
	virtual.Test(t, testCheckSaysWhatToDo)
}

func testCheckSaysWhatToDo(t *testing.T) {
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	var forbidden atomic.Value // a method
	s3 := gofakes3.New(store).Server()
	bucket := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == forbidden.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		s3.ServeHTTP(w, r)
	}))
	defer bucket.Close()
	mail := testmail.Start(t)
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"s3": "access\nsecret\n", "smtp": testmail.User + "\n" + testmail.Password + "\n", "ca": string(mail.CA)} {
		must.Succeed(t, os.WriteFile(name, []byte(text), 0o600))
	}
	good := minimal + fmt.Sprintf(`
		one_archive = true
		[bucket]
		url = "%s/tips"
		region = "here"
		credentials = "s3"
		[reminders]
		times = ["08:00"]
		zone = "UTC"
		[reminders.mail]
		server = %q
		from = "desk@example.org"
		to = ["ada@example.org"]
		credentials = "smtp"
		ca = "ca"`, bucket.URL, mail.Address)
	check := func(text string, send bool, want string) (failed bool) {
		t.Helper()
		var cfg config
		must.Succeed(t, cfg.parse([]byte(text)))
		var out strings.Builder
		list := checklist{ctx: t.Context(), out: &out}
		list.tryAll(cfg, send)
		if !strings.Contains(out.String(), want) {
			t.Errorf("want %q in\n%s", want, &out)
		}
		return list.failed
	}

	if check(good, false, "written, read back and deleted") || len(mail.Messages()) != 0 {
		t.Error("a good file failed, or its check sent mail")
	}
	if check(good, true, "a reminder was sent") || len(mail.Messages()) != 1 {
		t.Error("--send sent nothing")
	}
	if left := must.Get(store.ListBucket("tips", nil, gofakes3.ListBucketPage{}))(t); len(left.Contents) > 0 {
		t.Error("the check left something in the bucket")
	}
	for _, c := range [][3]string{
		{"/tips", "/typo", "that it exists"},
		{`"s3"`, `"absent"`, "the access key, then the secret key"},
		{`"smtp"`, `"s3"`, "correct the credentials file"},
		{`ca = "ca"`, "", "set ca"},
		{"ada@", "nobody@", "refused nobody@example.org"},
		{"ada@", "ada at ", "a list of addresses"},
		{"08:00", "8am", "24-hour clock"},
		{"UTC", "Paris", "Europe/Paris"},
		{`zone = "UTC"`, `webhook = "http://chat.example.org/hook"`, "https://"},
		{"[bucket]", "certificate = 'a'\ncertificate_key = 'b'\n[bucket]", "lanternpost-desk certificate"},
	} {
		if !check(strings.Replace(good, c[0], c[1], 1), false, c[2]) {
			t.Errorf("it passed with %s", c[1])
		}
	}
	must.Succeed(t, store.SetVersioningConfiguration("tips", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	if !check(good, false, "keeps old versions") {
		t.Error("it passed with a bucket that keeps versions")
	}
	for method, want := range map[string]string{"PUT": "writing failed", "GET": "reading failed", "DELETE": "deleting failed"} {
		forbidden.Store(method)
		check(good, false, want)
	}
}

func TestCheckFailsOnAFolderThatCannotBeMade(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Succeed(t, os.Symlink("unmounted/tips", "link"))
	for folder, good := range map[string]bool{"new/documents": true, "link": false, "link/documents": false} {
		if _, err := (config{Place: archive.Place{Documents: folder, Mirrors: []archive.MirrorPlace{{Documents: t.TempDir()}}}}).checkArchive(t.Context()); (err == nil) != good {
			t.Errorf("%s gives %v", folder, err)
		}
	}
}

func TestCheckFailsOnAHostThatNoBrowserWouldName(t *testing.T) {
	for host, good := range map[string]bool{
		"Desk.example.org.": true, "2001:db8::1": true, "xn--rdaction-b1a.example": true,
		"https://desk.example.org": false, "desk.example.org:8443": false, "desk.example.org ": false, "rédaction.example": false,
	} {
		if err := (config{Host: "desk", OtherHosts: []string{host}}).checkHosts(); (err == nil) != good {
			t.Errorf("%q gives %v", host, err)
		}
	}
}

func TestCheckFailsIfEditorsAreGivenTheClustersPort(t *testing.T) {
	virtual.Test(t, testCheckFailsIfEditorsAreGivenTheClustersPort)
}

func testCheckFailsIfEditorsAreGivenTheClustersPort(t *testing.T) {
	node := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	t.Chdir(t.TempDir())
	must.Succeed(t, os.WriteFile("intake.toml", must.Get(toml.Marshal(node))(t), 0o600))
	check := func(listen string) error {
		must.Succeed(t, os.WriteFile("desk.toml", fmt.Appendf(nil, "intake = 'intake.toml'\nlisten = %q\ndocuments = 'a'\n[[mirror]]\ndocuments = 'b'", listen), 0o600))
		return checkCmd{configArg: configArg{"desk.toml"}}.Run(t.Context())
	}
	host, _, _ := net.SplitHostPort(node.Cluster)
	must.Succeed(t, check(host+":16000"))
	if check(node.Cluster) == nil {
		t.Error("check passes a file with one port used twice")
	}
}
