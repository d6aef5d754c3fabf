package archive

import (
	"context"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
)

// Needed returns the parts that a newsroom would look for in its archive, if it were restored from a backup of
// its spool. kept returns the key from [Client.Keep] that a shared entry has, or none.
func Needed(cfg intake.Config, backup string, kept func(intake.Entry) Key) ([]Part, error) {
	return neededBy(func(record func(intake.Record), entry func(intake.Entry)) error {
		return intake.ReadBackup(cfg, backup, record, entry)
	}, kept)
}

// NeededOnDisk is [Needed], for the spool of a node that is stopped.
func NeededOnDisk(ctx context.Context, cfg intake.Config) ([]Part, error) {
	return neededBy(func(record func(intake.Record), entry func(intake.Entry)) error {
		return intake.ReadSpool(ctx, cfg, record, entry)
	}, KeptBy)
}

func neededBy(read func(func(intake.Record), func(intake.Entry)) error, kept func(intake.Entry) Key) (needed []Part, err error) {
	holdings := map[wick.SessionID][]holding{}
	spooled := map[string]bool{}
	void := map[wick.SessionID]bool{} // their records are on the way out
	err = read(func(r intake.Record) {
		var h holding
		switch {
		case r.Key == conversation.HeadKey:
			h, _ = historyHolding(r.Value) // one that cannot be read needs nothing
			void[r.Session] = h.name == ""
		case strings.HasPrefix(r.Key, conversation.PartTable):
			spooled[r.Key] = true
		case strings.HasPrefix(r.Key, conversation.DocumentTable):
			h, _ = documentHolding(r.Value)
		}
		if h.numbers != nil {
			h.opens = nil // which would keep the whole record in memory
			holdings[r.Session] = append(holdings[r.Session], h)
		}
	}, func(e intake.Entry) {
		if key := kept(e); key != (Key{}) {
			needed = append(needed, Part{Name: key.Name()})
		}
	})
	for session, all := range holdings {
		for _, h := range all {
			for _, number := range h.numbers {
				if !void[session] && !spooled[conversation.PartKey(h.name, startOf(number))] {
					needed = append(needed, Part{h.name, number, h.document})
				}
			}
		}
	}
	return needed, err
}
