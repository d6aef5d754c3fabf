package volatile

import (
	"os"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestOnlyWhatWasPutIsReadBack(t *testing.T) {
	name := t.TempDir()
	path := pathOf(os.Geteuid(), name)
	defer os.Remove(path)
	Put(name, []byte("first"))
	Put(name, []byte("second"))
	if value, age := Get(name); string(value) != "second" || age < 0 || age > keptFor {
		t.Errorf("it gives %q, of %v ago", value, age)
	}
	if value, _ := read(os.Geteuid()+1, path); value != nil {
		t.Error("one user's value passes for another's")
	}
	link := pathOf(os.Geteuid(), name+" linked")
	must.Succeed(t, os.Symlink(path, link))
	defer os.Remove(link)
	if value, _ := Get(name + " linked"); value != nil {
		t.Error("a link is followed")
	}
}
