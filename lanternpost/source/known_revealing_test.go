package source

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

func TestACodenameIsFoundInAPDF(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K58", "the document may go") {
		return
	}
	client := New(t.TempDir(), nil)
	codename := client.note(lanternpost.Codename("abacus bakery cactus dagger eagle fabric gadget"))
	var page bytes.Buffer
	z := zlib.NewWriter(&page)
	fmt.Fprintf(z, "BT /F1 12 Tf %s(%s) Tj ET", strings.Repeat("(minutes of the board) Tj T* ", 40), codename)
	must.Succeed(t, z.Close())
	file := fmt.Sprintf("%%PDF-1.4\n1 0 obj\n<</Filter/FlateDecode/Length %d>>\nstream\n%s\nendstream\nendobj\n%%%%EOF\n", page.Len(), &page)
	d := must.Get(NewDocument("notes.pdf", int64(len(file)), textInMemory{strings.NewReader(file)}))(t)
	switch err := client.checkDocument(t.Context(), d, d.Name); {
	case err == nil:
		t.Error("the document may go")
	case !errors.Is(err, ErrRevealing):
		t.Error(err)
	}
}
