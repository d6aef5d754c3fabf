package main

import (
	"strings"
	"testing"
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
		minimal + "documents = 'a'\n[bucket]\nurl = 'b'": "one place",
	} {
		if err := new(config).parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", text, want, err)
		}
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
