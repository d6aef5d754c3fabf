package replica

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/storetest"
)

// An empty frame ends a stream, and a restore would then install what it had so far.
func TestADraftThatRepeatsAKeyDoesNotEndEarly(t *testing.T) {
	t.Parallel()
	cfg := Config{Key: storetest.Key}
	var stream bytes.Buffer
	d := NewDraft(cfg, &stream)
	key := []byte(dataSpace + "k")
	for _, value := range []string{"a", "b", "c"} {
		must.Succeed(t, d.Add(archivelog.Change{Key: key, Value: seal(d.b.values, []byte(value), key)}))
		must.Succeed(t, d.Flush())
		must.Succeed(t, d.Flush())
	}
	must.Succeed(t, d.End(nil, 0))
	got := ""
	must.Succeed(t, ReadBackup(cfg, &stream, func(e Entry) error {
		got += string(e.Value)
		return nil
	}))
	if got != "abc" {
		t.Errorf("the stream has %q", got)
	}
}
