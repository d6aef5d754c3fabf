package migrate

// Before level 5 a name's next holder had the same ID as the last, and so had that editor's conversations and lines in the audit log.
// From level 3 the account counted its removals. Of earlier ones the only witness is the log of the cell that made them, for a year.

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/wick/internal/command/rewrite"
)

const (
	actionRemove = "removed an account"
	// earlierTag is in no account's ID, so desks show a line that has it as a removed editor's.
	earlierTag = "~earlier"
	// outcomeFailed is the audit log's word for an act that did nothing.
	outcomeFailed = "failed"
	// maxUnfolded bounds the lines that leave bundles. Each takes a key of the spool's until the desks have folded it again.
	maxUnfolded = 200_000
)

// partHolders keeps what each name's earlier holders had from its present one, and narrows the other readers that are in doubt.
func (m *Memos) partHolders(ctx context.Context, w *rewrite.Rewrite) error {
	successors := m.findSuccessors(ctx, w)
	m.disownLines(ctx, w, successors)
	if err := narrowReaders(w, successors); err != nil {
		return err
	}
	removeUncounted(w, successors)
	return nil
}

// untagged returns the accounts whose ID is their name, by their keys.
func untagged(w *rewrite.Rewrite) map[string]account {
	accounts := map[string]account{}
	for key := range w.Entries("account/") {
		if a := entryOf[account](w, key); !a.Removed && a.Tag == "" {
			accounts[key] = a
		}
	}
	return accounts
}

func latestOf(times map[string]time.Time) time.Time {
	return slices.MaxFunc(append(slices.Collect(maps.Values(times)), time.Unix(0, 0)), time.Time.Compare)
}

// findSuccessors returns the names whose present holder has the same ID as an earlier one, and a time by which each earlier one had left.
func (m *Memos) findSuccessors(ctx context.Context, w *rewrite.Rewrite) map[string]time.Time {
	invited := map[string]time.Time{}
	successors := map[string]time.Time{}
	for _, a := range untagged(w) {
		if a.enrolled().After(invited[a.Name]) {
			invited[a.Name] = a.enrolled()
		}
		if a.Removals > 0 {
			successors[a.Name] = invited[a.Name]
		}
	}
	removed := map[string]time.Time{}
	unread := m.readAudit(ctx, w, latestOf(invited), func(part auditPart) {
		for _, value := range part.lines {
			line := decodeLine(value)
			name := line.Detail
			if line.Action == actionRemove && line.Outcome != outcomeFailed && line.Time.Before(invited[name]) && line.Time.After(removed[name]) {
				removed[name] = line.Time
			}
		}
	})
	if unread != nil {
		w.Report("Some of the audit log cannot be read from the folder or bucket (%v), so it cannot show whether a name changed hands under level 1 or 2. "+
			"If one did, remove that account, and invite its holder again.", unread)
	}
	for name, at := range removed {
		successors[name] = at
		if unread != nil || w.ListedCells > 1 { // there may have been a later removal
			successors[name] = invited[name]
		}
	}
	return successors
}

// disownLines gives the earlier holders' lines an ID of their own.
func (m *Memos) disownLines(ctx context.Context, w *rewrite.Rewrite, successors map[string]time.Time) {
	if len(successors) == 0 {
		return
	}
	unfolded := 0
	left := map[string]bool{}
	unread := m.readAudit(ctx, w, latestOf(successors), func(part auditPart) {
		names := map[string]bool{}
		for key, value := range part.lines {
			if line := decodeLine(value); line.Time.Before(successors[line.Editor]) {
				part.lines[key] = withEditor(value, line.Editor+earlierTag)
				names[line.Editor] = true
			}
		}
		switch {
		case len(names) == 0:
		case part.entry == "":
			part.putInSpool(w)
		case unfolded+len(part.lines) > maxUnfolded:
			maps.Copy(left, names)
		default:
			unfolded += len(part.lines)
			part.putInSpool(w)
		}
	})
	if unread != nil {
		for name := range successors {
			left[name] = true
		}
	}
	report(w, "These editors' names had earlier holders, whose lines in the audit log now show as a removed editor's:", slices.Collect(maps.Keys(successors)))
	report(w, "Of these names, some lines cannot be read or are too many, and so still look like the present holder's. "+
		"To part the two, remove the account, and invite its holder again:", slices.Collect(maps.Keys(left)))
}

// removeUncounted removes each successor of whom other cells, which are converted apart, cannot know. The cells then tell each other of that.
func removeUncounted(w *rewrite.Rewrite, successors map[string]time.Time) {
	var names []string
	for key, a := range untagged(w) {
		if _, succeeded := successors[a.Name]; succeeded && a.Removals == 0 && w.ListedCells > 1 {
			putJSON(w, key, account{Name: a.Name, Removed: true, Removals: 1, Settled: a.Settled, Changed: a.Changed.Add(time.Nanosecond)})
			names = append(names, a.Name)
		}
	}
	report(w, "Each of these accounts is removed, since it would have an earlier holder's conversations in the other cells. Invite its holder again. "+
		"People lists any conversation that this leaves with no reader:", names)
}
