package source

// What a source is told of sealing: who will read, and what is wrong with an entry.

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/entry"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/words"
)

// Readers says who can read what the source writes next.
type Readers struct {
	// Who is a sentence, and so is each of the Warnings.
	Who      string
	Warnings []string
	// Unknown says that Who is a request to choose, since this device cannot tell.
	Unknown bool
	// Choices are empty unless there is still a choice to be made, with [Client.ChooseTeam].
	Choices []Choice
	// Teams are all that the newsroom offers, whether or not there is still a choice.
	Teams []Choice
}

// A Choice is a team or a journalist.
type Choice struct {
	Number uint16
	Name   string
}

// ChoiceMeans is said wherever a team is offered.
var ChoiceMeans = words.New("Your first message or document settles this. Other editors cannot read what you send. But the newsroom's spare key opens it too, and so could the person who manages its keys.")

// Sealing says what a newsroom's servers can read.
func Sealing(m lanternpost.Masthead) *words.Phrase {
	switch {
	case m.Sealing != nil && m.Seals():
		return words.New("Messages, documents and their names are sealed on this device. The newsroom's servers cannot read them, or answer as an editor. Documents open with keys that the newsroom keeps apart for them.")
	case m.Sealing != nil:
		return words.New("Messages, and the names of documents, are sealed on this device, so the newsroom's servers cannot read them. Documents themselves are not: whoever seizes a server could read them.")
	case m.Seals():
		return words.New("Documents are sealed on this device, so the newsroom's servers cannot open them. Messages, and the names of documents, are not: editors read them on those servers, and so could whoever seizes one.")
	}
	return words.New("This newsroom does not seal documents. Editors read your messages and documents on its servers, and so could whoever seizes one.")
}

// ToldSealed says whether the source has been told that documents are sealed. While that is so, [Client.Upload] sends none that is not.
func (c *Client) ToldSealed(sealed bool) { c.mustSeal.Store(sealed) }

// ChooseTeam takes one of [Readers.Choices]. It never begins a conversation.
func (c *Client) ChooseTeam(ctx context.Context, number uint16) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	if unknown := o.conversation.Status(ctx).Unknown; unknown != nil && unknown.Voided {
		return ErrVoidElsewhere
	}
	return o.conversation.ChooseTeam(ctx, number)
}

// HasChoice reports whether there are [Readers.Choices].
func (c *Client) HasChoice(ctx context.Context) bool {
	o := c.unlocked()
	return o != nil && len(describeReaders(c.Language(), o.conversation.Status(ctx).Readers).Choices) > 0
}

func describeReaders(l *words.Language, r *lanternpost.Readers) (said Readers) {
	if r == nil {
		return Readers{Who: l.Say("Messages are not sealed: the newsroom's servers can read them.")}
	}
	ended := !r.Fixed && r.Team.Number != 0 && !slices.Contains(r.Teams, r.Team)
	switch {
	case r.Undecided && !r.Fixed:
		said.Unknown = true
		said.Who = l.Say("This device cannot tell whom you wrote to before. Choose who is to read.")
	case ended:
		said.Who = noSuchTeam.In(l)
	case r.OnlyRecovery:
		said.Who = l.Say("Sealed to the newsroom's spare key alone.")
		said.Warnings = append(said.Warnings, l.Say("No editor's key can be used just now. You can still write, but an answer may be slow."))
	case r.Team.Number == 0 && r.Restricted:
		said.Who = l.Say("Encrypted for some of the editors, who have kept this conversation to themselves.")
	case r.Team.Number == 0:
		said.Who = l.Say("Encrypted for all the editors to read.")
	case r.Restricted:
		said.Who = l.Say("Encrypted for some of {team}, who have kept this conversation to themselves.", r.Team.Name)
	default:
		said.Who = l.Say("Encrypted for {team} to read.", r.Team.Name)
	}
	if r.Missing {
		said.Warnings = append(said.Warnings, l.Say("The editors have changed who may read, but that change has not reached this device. What you write now may go to more of them, or to others."))
	}
	if r.HandedOver {
		said.Warnings = append(said.Warnings, l.Say("An editor who no longer has this conversation chose who reads it now."))
	}
	if r.Undecided && r.Fixed {
		said.Warnings = append(said.Warnings, l.Say("That was settled earlier, and is not what you chose here. Nothing is sent until you choose the same."))
	}
	said.Teams = []Choice{{0, l.Say("All the editors")}}
	for _, team := range r.Teams {
		if team.Number != 0 {
			said.Teams = append(said.Teams, Choice(team))
		}
	}
	if r.Undecided && r.Team.Number != 0 && !slices.Contains(r.Teams, r.Team) {
		said.Teams = append(said.Teams, Choice{r.Team.Number, l.Say("A team or journalist that is no longer offered")})
	}
	if r.Undecided || ended || !r.Fixed && len(r.Teams) > 1 {
		said.Choices = said.Teams
	}
	return said
}

var noSuchTeam = words.New("The newsroom offers no such team or journalist. Choose again.")

// ErrAmbiguousTeam is from [Readers.Find].
var ErrAmbiguousTeam error = words.New("That could mean more than one team or journalist. Type the number, or the exact name in quotation marks.")

// Find returns the one team that some words mean: by its number, by its name, or failing those by its name in another case.
// The name is what was typed, without any quotation marks.
func (r Readers) Find(typed, name string) (uint16, error) {
	number, err := strconv.ParseUint(typed, 10, 16)
	var exact, similar []uint16
	for _, team := range r.Teams {
		switch {
		case err == nil && uint16(number) == team.Number, team.Name == name:
			exact = append(exact, team.Number)
		case strings.EqualFold(team.Name, name):
			similar = append(similar, team.Number)
		}
	}
	found := exact
	if len(exact) == 0 {
		found = similar
	}
	switch {
	case len(found) > 1:
		return 0, ErrAmbiguousTeam
	case len(found) == 1:
		return found[0], nil
	case err == nil: // the conversation's own team may no longer be offered
		return uint16(number), nil
	}
	return 0, lanternpost.ErrNoSuchTeam
}

// notice is word about an entry. Its key changes with what it says, so that a terminal prints it again.
func notice(e lanternpost.Entry, what fmt.Stringer, text string) Item {
	return Item{Key: fmt.Sprint(what, "-", e.Position), Notice: true, Time: e.Time, DayOnly: e.DayOnly, Text: text}
}

// items describes a history, with a notice wherever sealing has found something wrong.
func (c *Client) items(history []lanternpost.Entry, described []Item, m lanternpost.Masthead, status lanternpost.Status) (items []Item) {
	l := c.Language()
	unsealed := func(e lanternpost.Entry) bool {
		return m.Sealing != nil && e.Seal == sealing.Plain && (e.Text != nil || e.Document != nil && e.Document.Name != "")
	}
	firstUnsealed := slices.IndexFunc(history, unsealed)
	firstUnread := slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Seal == sealing.Forged || e.Seal == sealing.NoKey })
	restored := !status.Restored.IsZero()
	unshown := status.Unshown > 0
	for i, e := range history {
		if unshown && e.Position >= status.UnshownAt {
			items = append(items, unshownItem(l, status))
			unshown = false
		}
		if restored && e.Position >= status.RestoredAt {
			items = append(items, restoreItem(l, status))
			restored = false
		}
		if i == firstUnsealed {
			text := l.Say("This newsroom did not seal messages until {day}. If you began after that, do not trust anything here that is not sealed.", l.Day(m.Sealing.Converted.UTC()))
			items = append(items, notice(e, e.Seal, text))
		}
		if e.Order != sealing.InOrder {
			items = append(items, flawItem(l, e, status, firstUnread >= 0 && firstUnread < i))
		}
		item := described[i]
		if unsealed(e) {
			item.Caution = l.Say("Not sealed: the newsroom's servers could have read or written this")
		}
		if (status.Withheld || status.Withholding) && mayRepeat(history[:i], e) {
			item.Caution = strings.TrimPrefix(item.Caution+". "+l.Say("This may be an earlier reply, shown twice after an upgrade"), ". ")
		}
		if (status.Withheld || status.Withholding) && (item.File.Fetchable || item.File.Fetching) {
			item.Caution = strings.TrimPrefix(item.Caution+". "+l.Say("Only this device can fetch it, since your codename brings back no history"), ". ")
		}
		if !e.Seal.Good() {
			item = verdictItem(l, e, status.Readers)
		}
		items = append(items, item)
	}
	if unshown {
		items = append(items, unshownItem(l, status))
	}
	if restored {
		items = append(items, restoreItem(l, status))
	}
	return items
}

// mayRepeat reports that a reply has the words of an earlier one, and that both are from before replies had IDs.
// Where the history is withheld, the two ends may have no name for such a reply in common.
func mayRepeat(earlier []lanternpost.Entry, e lanternpost.Entry) bool {
	old := func(e lanternpost.Entry) bool {
		return e.Kind == lanternpost.FromEditor && entry.ID(e.EntryID).Legacy()
	}
	return old(e) && slices.ContainsFunc(earlier, func(other lanternpost.Entry) bool { return old(other) && bytes.Equal(other.Text, e.Text) })
}

// verdictItem stands in for an entry that is not to be trusted.
func verdictItem(l *words.Language, e lanternpost.Entry, r *lanternpost.Readers) (item Item) {
	switch e.Seal {
	case sealing.Former:
		item = notice(e, e.Seal, l.Say("Here is a reply from someone who no longer has this conversation, or whose key was replaced. If it is new to you, do not act on it."))
		if r != nil && r.Expired {
			item = notice(e, e.Seal, l.Say("Here is a reply that cannot be checked until the newsroom renews its list of editors."))
			item.Key += "-expired"
		}
		item.Doubted = strings.ToValidUTF8(string(e.Doubted), "\uFFFD")
	case sealing.NoKey:
		item = notice(e, e.Seal, l.Say("Something here is sealed to a key that you do not have."))
	default:
		item = notice(e, e.Seal, l.Say("Something here could not be verified, and is not shown. It is damaged or forged."))
		item.Tone = Bad
	}
	return item
}

// flawItem goes before an entry that is out of place. It is no alarm if something else explains it.
func flawItem(l *words.Language, e lanternpost.Entry, status lanternpost.Status, afterUnread bool) Item {
	restored := !status.Restored.IsZero()
	explained := restored || afterUnread || status.Withholding || status.Withheld || status.Lost || status.Unavailable || status.Stored || status.Returning
	item := notice(e, e.Order, "")
	switch {
	case e.Order == sealing.Missing && explained:
		item.Text = l.Say("What comes next follows something that is not shown here.")
		return item
	case e.Order == sealing.Moved && restored:
		item.Text = l.Say("What comes next arrived out of order, perhaps because the newsroom was restored.")
		return item
	case e.Order == sealing.Missing:
		item.Text = l.Say("Something is missing here: what comes next follows a message that has not reached you.")
	case e.Order == sealing.Moved:
		item.Text = l.Say("What comes next arrived out of order. It is shown where it was written.")
	default:
		item.Text = l.Say("The newsroom's server sent what comes next more than once. It was written only once.")
	}
	item.Tone = Bad
	return item
}
