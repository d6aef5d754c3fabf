package source

import (
	"errors"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/client/folder"
)

func TestAFolderThatAnotherCopyTookIsNotCalledAFullDisk(t *testing.T) {
	l := New(t.TempDir(), nil).Language()
	want, _ := Describe(l, errInUse)
	for _, err := range []error{folder.ErrTaken, errors.Join(wick.ErrNotSaved, folder.ErrTaken)} {
		if got, _ := Describe(l, err); got != want {
			t.Errorf("%v is described as %q", err, got)
		}
	}
}
