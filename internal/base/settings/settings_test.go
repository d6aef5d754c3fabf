package settings

import (
	"log/slog"
	"testing"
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

func TestIsAddress(t *testing.T) {
	for address, want := range map[string]bool{"a:4700": true, ":0": true, "[::1]:1": true, "a:99999": false, "a": false, "a:": false, "a:-1": false} {
		if IsAddress(address) != want {
			t.Errorf("%q is not %v", address, want)
		}
	}
}
