package editor

import (
	"strings"
	"testing"

	"example.org/wick/lanternpost"
	desks "example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/migrate"
)

func TestARestoresNotesKeepTheirMeaningWhenReworded(t *testing.T) {
	for note, want := range map[string]string{
		desks.NoteDoubted:  "may not be your source",
		desks.NoteWithheld: "write them again",
		migrate.NoteSpared: "deleted before a restore",
	} {
		got := string(reworded(lanternpost.Entry{Kind: lanternpost.Note, Text: []byte(note)}))
		if !strings.Contains(got, want) || strings.Contains(got, "has voided") {
			t.Errorf("%q is shown as %q", note, got)
		}
	}
}
