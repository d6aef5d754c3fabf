package archive

import (
	"crypto/rand"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/rigs/must"
)

var conversations = flag.Int("conversations", 1000, "for BenchmarkBackUp")

// BenchmarkBackUp copies one segment of each conversation between two folders.
func BenchmarkBackUp(b *testing.B) {
	from := Folder(b.TempDir())
	must.Succeed(b, writeMark(b.Context(), from, markName, mark{}))
	var needed []Part
	for range *conversations {
		name := rand.Text()
		must.Succeed(b, os.MkdirAll(from.dir(name), 0o700))
		must.Succeed(b, os.WriteFile(filepath.Join(from.dir(name), "0"), withSum(make([]byte, 4000)), 0o600))
		needed = append(needed, Part{Name: name})
	}
	var to Folder
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			to = Folder(filepath.Join(filepath.Dir(string(from)), rand.Text()))
			must.Get(BackUp(b.Context(), to, from))(b)
		}
	})
	b.Run("again", func(b *testing.B) {
		for b.Loop() {
			must.Get(BackUp(b.Context(), to, from, needed...))(b)
		}
	})
}
