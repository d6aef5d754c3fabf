package migrate

// Earlier releases left some conversations with readers that are in doubt. Each is kept to those who surely may read it, in a
// state that this release makes too. If that leaves nobody it is stranded, and an administrator can hand it over.

import (
	"encoding/json"
	"slices"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/keystore"
	"example.org/wick/lanternpost/internal/offline"
	"example.org/wick/lanternpost/internal/readers"
	keylist "example.org/wick/lanternpost/sealing"
)

// holdKey had the editors of a restriction that a source's choice of team had lifted. Level 6 kept the earlier notes for those.
const holdKey = conversation.IDTable + "lifted"

// These notes are for editors, whose programs know each by its words.
const (
	noteLifted = "An earlier release lifted this conversation's restriction when its source chose a team. The upgrade has restricted it again, " +
		"since the notes from before were not meant for that team. Whoever you add to its readers will see them."
	noteTeamAlone = "An earlier release held this conversation as all editors', though its source chose a team. The upgrade has kept it to that team."
	noteHolder    = "An earlier release did not tell two holders of an editor's name apart. The upgrade has taken that name off this conversation's " +
		"readers or its assignment. Add it again if its present holder was meant."

	strandedAdvice = " If that leaves no reader, People lists the conversation, and an administrator can hand it over:"
)

// A narrowing is one conversation, whose readers are being checked.
type narrowing struct {
	*conversation.Step
	stored *rewrite.Stored
	// successors are as [Memos.findSuccessors] returns them.
	successors map[string]time.Time
	keys       *keylist.List // or nil
	changed    bool
}

// narrowings each report whether they have taken the conversation from anyone.
var narrowings = []struct {
	narrow        func(*narrowing) bool
	note, finding string
}{
	{(*narrowing).restrictAgain, noteLifted,
		"These conversations have notes from before their sources chose a team. Each is restricted again to the editors who had it then."},
	{(*narrowing).keepToTeam, noteTeamAlone,
		"These conversations were a team's, and were also held as all editors'. Each is kept to its team."},
	{(*narrowing).dropSuccessors, noteHolder,
		"These conversations were restricted or assigned to a name that has had an earlier holder, who may have been meant. Each has lost that name."},
}

func narrowReaders(w *rewrite.Rewrite, successors map[string]time.Time) error {
	keys := latestKeyList(w)
	named := make([][]string, len(narrowings))
	err := w.EachSession(func(s *rewrite.Stored) error {
		h, _ := conversation.DecodeHead(s.Get(conversation.HeadKey)) // one that cannot be read is shown to nobody
		if h.Stage != conversation.Live {
			return nil
		}
		n := &narrowing{Step: offline.Reopen(w, s, h), stored: s, successors: successors, keys: keys}
		for i, rule := range narrowings {
			if rule.narrow(n) {
				n.Restrict(n.Editors) // which gives it a new version
				n.Note(rule.note)
				n.changed = true
				named[i] = append(named[i], h.ID.String())
			}
		}
		if n.changed {
			n.Save()
		}
		return nil
	})
	for i, rule := range narrowings {
		report(w, rule.finding+strandedAdvice, named[i])
	}
	return err
}

// keepTo restricts the conversation to some editors. With none it stays closed.
func (n *narrowing) keepTo(editors []string) {
	n.Editors = editors
	if len(editors) == 0 {
		n.Editors = []string{conversation.Salvaged}
	}
}

// restrictAgain undoes a lifting, as no choice of team makes one now.
func (n *narrowing) restrictAgain() bool {
	stored := n.stored.Get(holdKey)
	if stored == nil {
		return false
	}
	n.stored.Delete(holdKey)
	var hold struct{ Editors []string }
	json.Unmarshal(stored, &hold) // one that cannot be read names nobody
	if n.Count[lanternpost.Note] == 0 {
		return false
	}
	n.keepTo(slices.DeleteFunc(hold.Editors, func(editor string) bool { return !n.Admits(editor) }))
	return true
}

// keepToTeam spares only a conversation that all editors had before sealing, or that has an heir.
func (n *narrowing) keepToTeam() bool {
	if len(n.Teams) < 2 || n.Teams[0] != readers.AllEditors || n.PlainEnd > 0 || n.Converted || n.hasHeir() {
		return false
	}
	n.Teams = n.Teams[1:]
	return true
}

// hasHeir reports that the team has no member, and that each audience's signer could open a message of the source's.
// An editor who signed for all editors by mistake could not, and so had the source's key at most from its introduction.
func (n *narrowing) hasHeir() bool {
	if n.keys == nil || !n.Spoken || (&thread{n.stored, n.Head}).sourceMissedReaders() {
		return false
	}
	inTeam := func(team uint16) bool { return team != readers.AllEditors && slices.Contains(n.Teams, team) }
	return !slices.ContainsFunc(n.keys.Editors, func(e keylist.Listed) bool { return slices.ContainsFunc(e.Teams, inTeam) })
}

// latestKeyList returns the cell's, or nil.
func latestKeyList(w *rewrite.Rewrite) *keylist.List {
	lists := entryOf[[]struct{ Text []byte }](w, keystore.Prefix+"item/lists")
	if len(lists) == 0 {
		return nil
	}
	list, err := keylist.ParseList(lists[0].Text)
	if err != nil {
		return nil
	}
	return list
}

// dropSuccessors leaves to a name's later holder only what is dated after the earlier one had left.
func (n *narrowing) dropSuccessors() (dropped bool) {
	for name, left := range n.successors {
		if n.Opened.After(left) {
			continue
		}
		var last restriction
		json.Unmarshal(n.stored.Get(restrictionKey), &last) // there may be none
		if slices.Contains(n.Editors, name) && !last.Time.After(left) {
			n.keepTo(slices.DeleteFunc(n.Editors, func(editor string) bool { return editor == name }))
			dropped = true
		}
		if n.Assignee == name {
			n.Assignee = ""
			dropped = true
		}
		n.changed = n.changed || n.Read[name]+n.ReadTo[name] > 0
		delete(n.Read, name)
		delete(n.ReadTo, name)
	}
	return dropped
}
