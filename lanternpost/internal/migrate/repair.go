package migrate

// Earlier releases' bugs have left some wrong records. These are put right if the spool tells what is right.
// Otherwise their conversations are named, with what the operator can do.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
)

// A thread is a conversation that is neither claiming its codename nor being deleted, as level 5 and later have it.
type thread struct {
	*rewrite.Stored
	conversation.Head
}

// repairs each report whether they have changed the head.
var repairs = []func(*thread) bool{(*thread).recountDocuments, (*thread).narrowUnseen}

// flaws are what cannot be put right, by what the operator is told.
var flaws = map[string]func(*thread) bool{
	"These conversations had their readers set in a way that their sources could not see. If its page says so too, have one of each " +
		"conversation's editors ask the safe, with --hand-over, and then set the readers again:": (*thread).sourceMissedReaders,
	"These conversations are a team's, but their readers were last set for all editors. If its page says so too, have one of each " +
		"conversation's editors ask the safe, with --hand-over, which puts the team back:": (*thread).leftItsTeam,
	"These conversations withhold their history, and have a reply waiting from before level 5. " +
		"Whoever has the codename can count the earlier replies by it, and its source may be shown it twice, with a caution:": (*thread).withholdsLegacyReply,
}

func repairConversations(w *rewrite.Rewrite) error {
	named := map[string][]string{}
	err := w.EachSession(func(s *rewrite.Stored) error {
		h, err := conversation.DecodeHead(s.Get(conversation.HeadKey))
		if err != nil {
			w.Report("The head of the conversation %x cannot be read: %v. It is kept as it is.", s.ID, err)
		}
		if err != nil || h.Stage != conversation.Live {
			return nil
		}
		b := &thread{s, h}
		for _, repair := range repairs {
			if repair(b) {
				s.Put(conversation.HeadKey, b.Encode())
			}
		}
		for what, has := range flaws {
			if has(b) {
				named[what] = append(named[what], h.ID.String())
			}
		}
		return nil
	})
	for _, what := range slices.Sorted(maps.Keys(named)) {
		report(w, what, named[what])
	}
	return err
}

// compareLegacyIDs has the cells compare their codenames once they run, as after a restore. Before level 5 an ID followed
// from the codename, so two cells could have one. The earlier conversation is then set apart, and takes its box's ID.
func compareLegacyIDs(w *rewrite.Rewrite) error {
	var ids []string
	for r, err := range w.Table("head") {
		if err != nil {
			return err
		}
		if h, _ := conversation.DecodeHead(r.Value); h.Stage == conversation.Live && h.ID == h.Lookup { // one that cannot be read is named
			ids = append(ids, fmt.Sprint(h.ID, " ", lanternpost.ID(r.Session)))
		}
	}
	if len(ids) > 0 {
		restores := entryOf[conversation.Restores](w, conversation.RestoresKey)
		restores.Uncompared = true
		putJSON(w, conversation.RestoresKey, restores)
	}
	report(w, "These conversations have an ID that follows from their codename. Each changes its ID to the second here, "+
		"once that codename is voided or leads to a later conversation:", ids)
	return nil
}

func report(w *rewrite.Rewrite, what string, names []string) {
	slices.Sort(names)
	if len(names) > 0 {
		w.Report("%s\n    %s", what, strings.Join(names, "\n    "))
	}
}

// recountDocuments gives back the room of documents that were given up, and stayed counted in full.
func (b *thread) recountDocuments() (changed bool) {
	var total int64
	keys := b.Keys(conversation.DocumentTable)
	for _, key := range keys {
		d, err := conversation.DecodeDocument(b.Get(key))
		switch {
		case err != nil:
			return false
		case d.Document.Verdict == lanternpost.Unfinished:
			total += max(d.Document.Size, minStored)
		default:
			total += max(d.Document.Saved, minStored)
		}
	}
	if len(keys) == 0 || total >= b.Head.Stored {
		return false
	}
	b.Head.Stored = total
	return true
}

// narrowUnseen leaves "Not seen" only on replies of which that is certain. At level 5 a voiding took no account of other
// devices. If it named a reply that the newsroom could not find, it counted as naming none.
func (b *thread) narrowUnseen() (changed bool) {
	if b.Unseen == nil {
		return false
	}
	was := *b.Unseen
	b.Unseen.Seq = max(was.Seq, b.Fresh)
	couldMissIt := !b.Restored.IsZero() || b.Converted || b.hasLegacyReply(0)
	if was.Position == 0 && couldMissIt {
		b.Unseen.Position = b.Entries
	}
	return *b.Unseen != was
}

// hasLegacyReply reports a reply from before level 5 that has at least some number. The oldest, which are folded, may be such.
func (b *thread) hasLegacyReply(from int) bool {
	if from == 0 && b.hasLegacyMark() {
		return true
	}
	for _, key := range b.Keys(conversation.LogTable) {
		page, _ := conversation.DecodePage(b.Get(key)) // one that cannot be read has none to send
		for _, r := range page.Runs {
			if r.Kind == lanternpost.FromEditor && r.Seq >= from && (r.Entry == 0 || r.Entry.Legacy()) {
				return true
			}
		}
	}
	return false
}

// hasLegacyMark looks at the oldest mark. One from before level 5 has the top bit set after the hash of its id.
func (b *thread) hasLegacyMark() bool {
	const hashSize = 8
	oldest := b.Get(conversation.IDTable + "0")
	if oldest == nil {
		oldest = b.Recent
	}
	return len(oldest) > hashSize && oldest[hashSize] >= 0x80
}

func (b *thread) withholdsLegacyReply() bool {
	waits := b.Out.Saved < b.Count[lanternpost.FromEditor]
	return b.NoHistory && !b.Void && waits && b.hasLegacyReply(b.Out.Saved)
}

// audiences returns the bodies of the latest audience entries, in order.
func (b *thread) audiences() (bodies [][]byte) {
	if b.AudienceEnd == 0 {
		return nil
	}
	r := reader{wire.NewReader(b.Get(conversation.IDTable + "audiences"))}
	for _, stored := range r.texts() {
		page, _ := conversation.DecodePage([]byte(stored)) // the newsroom passes over what is damaged too
		for _, run := range page.Runs {
			bodies = append(bodies, run.Texts...)
		}
	}
	return bodies
}

// sourceMissedReaders looks for an audience entry with no wrap for a source that has a key.
func (b *thread) sourceMissedReaders() bool {
	unwrapped := func(body []byte) bool {
		wrap, _ := format.SourceWrap(body)
		return len(wrap) == 0
	}
	return b.Keyed && !b.Void && slices.ContainsFunc(b.audiences(), unwrapped)
}

func (b *thread) leftItsTeam() bool {
	audiences := b.audiences()
	chosen := len(b.Teams) > 0 && !slices.Contains(b.Teams, readers.AllEditors)
	return chosen && len(audiences) > 0 && format.Team(audiences[len(audiences)-1]) == readers.AllEditors
}

// warnOfBackup says what a restore cannot learn from the archive, since the release that ran after the backup left no memo of it.
func warnOfBackup(w *rewrite.Rewrite) error {
	switch {
	case w.Era != 0:
	case w.From < 5:
		w.Report("A restore of this backup can undo what sources chose and editors deleted between it and the upgrade. Destroy it once you have a later one.")
	case w.From == 5:
		w.Report("If its release ran seal-stored three times after this backup, a restore of it can undo later deletions and restrictions. Destroy it once you have a later one.")
	}
	return nil
}
