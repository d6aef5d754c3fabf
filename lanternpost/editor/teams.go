package editor

// A conversation's team is what its source, or the safe, has signed. This file keeps editors and desks to that.

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/search"
)

// likelyTeam is the desk's word until an entry has fixed the team. So a page or an export does not take a team's conversation for everyone's.
func (c *conversation) likelyTeam() uint16 {
	if c.thread.Fixed || len(c.row.Teams) == 0 {
		return c.thread.Team
	}
	return slices.Max(c.row.Teams)
}

// adoptTeam takes the desk's word on the team, if all that the source sent has been deleted or cancelled. That can only
// narrow the readers, from all editors. The source's next entry fixes the team.
func (c *conversation) adoptTeam() {
	maySay := func(it item) bool {
		return standsIn(it.Kind) || it.Kind == lanternpost.FromSource || it.Kind == lanternpost.Upload && !it.deleted()
	}
	if c.thread.Fixed || c.thread.Team != readers.AllEditors || len(c.row.Teams) != 1 || c.row.Teams[0] == readers.AllEditors || c.outcome() != whole {
		return
	}
	if slices.ContainsFunc(c.items, func(it item) bool { return it.deleted() }) && !slices.ContainsFunc(c.items, maySay) {
		c.thread.Team = c.row.Teams[0]
		c.row.Judged = 0 // its members' entries were judged as all editors'
	}
}

var errTeamShutOut = conflict("The source has chosen a team, and none of its members has this conversation. " +
	"So nobody reads what the source now sends. Add one of them to the readers, who is then shown what came before too.")

// shutsOutTeam reports that a restriction from before sealing keeps out all the members of the team that the source has chosen since.
func (c *conversation) shutsOutTeam(k *keyring) bool {
	earlier := func(it item) bool {
		return (it.Kind == lanternpost.FromSource || it.File != nil) && it.Format != lanternpost.SealedBody
	}
	_, listed := k.List.Team(c.likelyTeam())
	return listed && !k.Converted.IsZero() && slices.ContainsFunc(c.items, earlier) && !c.admitsTeam(k, c.row.Editors)
}

// admitsTeam reports whether a restriction to some accounts, or with none no restriction, admits a member of the likely team.
func (c *conversation) admitsTeam(k *keyring, accounts []string) bool {
	members := k.List.Members(k.Personnel)
	return len(accounts) == 0 || slices.ContainsFunc(accounts, func(account string) bool { return slices.Contains(members[account], c.likelyTeam()) })
}

var errReadersArchived = unavailable("Who may read this conversation is in older entries, and the archive does not answer. Try again later.")

// checkReadersKnown fails if the entries that say who may read are closed to this program. The thread's team and
// audience are then only defaults, and nothing may be signed for those.
func (c *conversation) checkReadersKnown(k *keyring) error {
	c.adoptTeam()
	switch {
	case c.firstHole() >= 0 && (!c.thread.Fixed || c.thread.AudienceMissing() || c.audienceArchived()):
		return errReadersArchived
	case c.likelyTeam() != c.thread.Team && k.InDate() && c.shutsOutTeam(k):
		return errTeamShutOut
	case c.likelyTeam() != c.thread.Team:
		return conflict("The source chose a team, and you cannot open what it has sent. Ask a colleague to share the team's earlier keys before you write, or ask the safe.")
	case c.audienceClosed(k):
		return conflict("You cannot open the last change of who may read this conversation. Ask a colleague to share the team's earlier keys before you write, or ask the safe.")
	}
	return nil
}

// withTeams returns a desk's roster with the teams that the signed list gives each account.
func (k *keyring) withTeams(said screens.Roster) screens.Roster {
	members := k.List.Members(k.Personnel)
	roster := screens.Roster{}
	for name, person := range said {
		person.Teams = members[person.ID]
		roster[name] = person
	}
	return roster
}

// exposed reports that the desks show a team's conversation to all editors, as they once did after an entry for the wrong team.
func exposed(row folder.Row) bool {
	return row.Team != readers.AllEditors && !row.Restricted() && slices.Contains(row.Teams, readers.AllEditors)
}

// longestClosingPause bounds the wait between tries to close a conversation, each of which the desks audit.
const longestClosingPause = 5 * time.Minute

// closeExposed has the desks keep such conversations to their teams again, once this run has caught up.
// It goes on until the desks say that they do, since an earlier release files a share and closes nothing.
func (p *Program) closeExposed(ctx context.Context) error {
	id := rand.Text() // so that trying again files nothing twice
	for pause := retryAfter; ctx.Err() == nil; when.Sleep(ctx, pause) {
		if p.checkReady(p.keyring.Load()) != nil {
			continue
		}
		var asked bool
		err := p.asEditor(ctx, func(ctx context.Context) (err error) {
			asked, err = p.closeAll(ctx, id)
			return err
		})
		if asked {
			pause = min(2*pause, longestClosingPause)
		} else if err == nil {
			break
		}
	}
	return nil
}

// closeAll reports whether it asked the desks to close any conversation.
func (p *Program) closeAll(ctx context.Context, id string) (asked bool, _ error) {
	for row := range p.allRows() {
		if !exposed(*row) {
			continue
		}
		filed, err := p.closeToTeam(ctx, row, id)
		asked = asked || filed
		if err != nil && err != screens.ErrNoPage {
			return asked, err
		}
	}
	return asked, nil
}

// closeToTeam files an empty share. That names the team to the desk, and unlike an audience entry can let nobody in.
// It passes over a conversation from before sealing, which the editors who had it keep.
func (p *Program) closeToTeam(ctx context.Context, row *folder.Row, id string) (bool, error) {
	t := screens.Target{ID: row.ID}
	filed, err := p.write(ctx, t, false, func(k *keyring, c *conversation) (b batch, _ error) {
		if exposed(c.listing()) && (k.Converted.IsZero() || c.thread.BeganSealed) && p.checkWriter(k, c) == nil {
			b.Submission = screens.Submission{Target: t, Messages: []filing.Message{{ID: id, Kind: lanternpost.Share}}}
		}
		return b, nil
	})
	if err != nil || len(filed) == 0 {
		return false, err
	}
	text := fmt.Sprintf("The desks showed %s (%s) and its documents to editors outside its team, and do so until they are upgraded. Tell an administrator.", search.Nickname(row.Named()), row.ID)
	return true, p.folder.update(func(s *secrets) {
		others := slices.DeleteFunc(slices.Clone(s.News), func(n news) bool { return n.Text == text })
		s.News = append(others, news{Day: time.Now().UTC().Truncate(24 * time.Hour), Text: text})
	})
}
