package settings

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"example.org/wick/internal/base/version"
)

func TestMistakesNameNothingOfGo(t *testing.T) {
	for text, want := range map[string]string{
		`admit = "5"`:         "admit must be a whole number, with no quotes",
		`cell = 300`:          "cell is out of range",
		`cell = -1`:           "cell is out of range",
		`dir = 5`:             "dir must be text, in quotes",
		`[dir]`:               "dir must be text, in quotes",
		`peers = "a:1"`:       "peers must be a list, in square brackets",
		`peers = [1]`:         "peers must be text, in quotes",
		`web = "yes"`:         "web must be true or false, with no quotes",
		`log = "loud"`:        `log must be "debug", "info", "warn" or "error"`,
		`bucket.url = true`:   "bucket.url must be text, in quotes",
		`bucket = "https://"`: "bucket has the wrong kind of value: compare it with the example in the documents",
		`[[bucket]]`:          "bucket has the wrong kind of value: compare it with the example in the documents",
	} {
		var file struct {
			Admit  int
			Cell   uint8
			Dir    string
			Peers  []string
			Web    bool
			Log    slog.Level
			Bucket *struct{ URL string }
		}
		if err := Decode([]byte(text), &file); err != (Mistake{1, want}) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	format := version.Format{Name: "file", Newest: 1}
	for text, want := range map[string]string{
		"\ufeffdir = 'é'\r\n":          "",
		"\ufeffversion = 2\nnew = 1":   "upgrade",
		"\ndir\u00a0= 'é'":             "line 2: column 4 has a no-break or other special space (U+00A0)",
		"dir =\u00a0'é'":               "(U+00A0)",
		"dir = 'é'\u00a0\n":            "(U+00A0)",
		"\u3000dir = 'é'":              "(U+3000)",
		"dir = “é”":                    "“ is a curly quotation mark (U+201C)",
		"dir = \"é”\n":                 "” is a curly quotation mark (U+201D)",
		"dir = 'é’":                    "’ is a curly quotation mark (U+2019)",
		"version = 1\n\u200bdir = 'é'": "an invisible character (U+200B)",
		"version = –1":                 "– (U+2013) cannot stand here",
		"dir = '\xe9'":                 "not UTF-8",
		"\xff\xfed\x00i\x00r\x00":      "may be UTF-16",
	} {
		var file struct {
			Version int
			Dir     string
		}
		err := DecodeVersioned([]byte(text), format, &file)
		if want == "" && (err != nil || file.Dir != "é") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%+q gave %+v, %v", text, file, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\ufeffdir = \"é”\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var plain, marked struct{ Dir string }
		text = WithoutMark(text)
		if Decode(text, &plain) == nil && (Decode(append([]byte("\ufeff"), text...), &marked) != nil || marked != plain) && !strings.HasPrefix(string(text), "\ufeff") {
			t.Errorf("%+q reads otherwise after a byte-order mark", text)
		}
	})
}

func TestIsAddress(t *testing.T) {
	for address, want := range map[string]bool{"a:4700": true, ":0": true, "[::1]:1": true, "a:99999": false, "a": false, "a:": false, "a:-1": false} {
		if IsAddress(address) != want {
			t.Errorf("%q is not %v", address, want)
		}
	}
}
