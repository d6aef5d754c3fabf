package archive

import (
	"encoding/json"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// Needed returns the parts that a newsroom would look for in its archive, if it were restored from a backup of
// its spool. kept returns the key from [Client.Keep] that a shared entry has, or none.
func Needed(cfg intake.Config, backup string, kept func(intake.Entry) Key) (needed []Part, err error) {
	parts := map[wick.SessionID][]Part{}
	documents := map[wick.SessionID][]conversation.Document{}
	spooled := map[string]bool{}
	void := map[wick.SessionID]bool{} // their records are on the way out
	err = intake.ReadBackup(cfg, backup, func(r intake.Record) {
		var document conversation.Document
		switch {
		case r.Key == conversation.HeadKey:
			h, _ := conversation.DecodeHead(r.Value) // one that cannot be read needs nothing
			void[r.Session] = h.Stage != conversation.Live
			for i, s := range h.Segments {
				parts[r.Session] = append(parts[r.Session], Part{Name: h.Key.Name(), Number: s.Number(i)})
			}
		case strings.HasPrefix(r.Key, conversation.PartTable):
			spooled[r.Key] = true
		case strings.HasPrefix(r.Key, conversation.DocumentTable) && json.Unmarshal(r.Value, &document) == nil:
			if document.Parts != nil && document.Parts.Archived && document.Document.Verdict != lanternpost.Damaged {
				documents[r.Session] = append(documents[r.Session], document)
			}
		}
	}, func(e intake.Entry) {
		if key := kept(e); key != (Key{}) {
			needed = append(needed, Part{Name: key.Name()})
		}
	})
	for session, records := range documents {
		for _, r := range records {
			for from := int64(0); from < r.Document.Saved; from += int64(r.ArchivedSize(from)) {
				if !spooled[conversation.PartKey(r.Parts.Name, from)] {
					parts[session] = append(parts[session], Part{r.Parts.Name, conversation.PartNumber(from, r.ArchivedSize(from)), r.Parts})
				}
			}
		}
	}
	for session := range parts {
		if !void[session] {
			needed = append(needed, parts[session]...)
		}
	}
	return needed, err
}
