package main

import (
	"cmp"
	"net/http"
	"os"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

const minimal = "intake = 'intake.toml'\nlisten = '127.0.0.1:8443'\n"

func TestConfigErrorsSayWhatToDo(t *testing.T) {
	for text, want := range map[string]string{
		"":                               "set intake",
		"intake = 'a'":                   "set listen",
		"intake = 'a'\nlisten = ':8443'": "without TLS",
		minimal + "certificate = 'a'":    "set both",
		minimal + "keep = 3":             `line 3: unknown key "keep"`,
		minimal + "keep_days = 'soon'":   "line 3",
		minimal + "keep_days = 1000000":  "set keep_days",
	} {
		if err := new(config).parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", text, want, err)
		}
	}
}

func TestANewsroomHasTwoArchivesOrSaysThatItHasOne(t *testing.T) {
	const bucket = "[bucket]\nurl = 'https://a.example.org/tips'\ncredentials = 'a'\n"
	const mirror = "[[mirror]]\nurl = 'https://b.example.org/tips'\ncredentials = 'b'\n"
	for text, want := range map[string]string{
		bucket + mirror:                                            "",
		"one_archive = true\n" + bucket:                            "",
		"documents = 'a'\n" + mirror:                               "",
		"documents = 'a'\n[[mirror]]\ndocuments = 'ab'\n" + mirror: "",

		"":                                "add a [bucket] and a [[mirror]]",
		"one_archive = true":              "add a [bucket]",
		mirror:                            "add a [bucket]",
		bucket:                            "one_archive = true",
		"documents = 'a'":                 "one_archive = true",
		"documents = 'a'\n" + bucket:      "as a [[mirror]]",
		bucket + "[[mirror]]":             "either a url",
		bucket + mirror + "documents='a'": "either a url",
		bucket + mirror + mirror:          "same place",
		bucket + "one_archive = true":     "one_archive",

		"one_archive = true\n" + bucket + mirror:                 "remove one_archive",
		"documents = 'a'\n[[mirror]]\ndocuments = './a/copy'":    "same place",
		bucket + "[mirror]\nurl = 'https://a.example.org/tips/'": "same place",
	} {
		var c config
		err := cmp.Or(c.parse([]byte(minimal+text)), c.Place.Check())
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestCredentialsAreReadAsNotepadSavesThem(t *testing.T) {
	virtual.Test(t, testCredentialsAreReadAsNotepadSavesThem)
}

func testCredentialsAreReadAsNotepadSavesThem(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Succeed(t, os.WriteFile("credentials", []byte("\ufeffuser \r\nsecret\r\n"), 0o600))
	bucket := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=user/") {
			t.Errorf("it signs as %q", r.Header.Get("Authorization"))
		}
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("X-Amz-Request-Id", "1")
	}))
	defer bucket.Close()
	var c config
	must.Succeed(t, c.parse([]byte(minimal+"one_archive = true\n[bucket]\nurl = '"+bucket.URL+"/tips'\nregion = 'here'\ncredentials = 'credentials'")))
	must.Succeed(t, must.Get(c.archive())(t).Put(t.Context(), "minutes", 0, []byte{1}))

	mail := mailSettings{Server: "localhost:587", From: "a@example.org", To: []string{"b@example.org"}, Credentials: "credentials"}
	if m := must.Get(mail.channel())(t); m.User != "user" || m.Password != "secret" {
		t.Errorf("it would sign in as %q, with %q", m.User, m.Password)
	}
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte(minimal))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c := new(config); c.parse(text) == nil {
			c.url()
		}
	})
}
