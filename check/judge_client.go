package main

import (
	"maps"
	"slices"

	"example.org/wick/lanternpost"
)

// judgeClients is for a newsroom that has really lost messages. Their sources must still have them, and
// once they have sent again what they were offered, the newsroom must have every one, once.
func (v *verdict) judgeClients(lines []line) {
	all := map[string]*conversation{}
	for _, l := range lines {
		if l.Conversation == "" {
			continue
		}
		if all[l.Conversation] == nil {
			all[l.Conversation] = &conversation{verdict: v, id: l.Conversation, place: map[string]int{}}
		}
		c := all[l.Conversation]
		c.lines = append(c.lines, l)
		if l.Kind == listed && l.Who.End == serviceEnd {
			c.desk = l.Entries
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		v.count["conversations"]++
		all[id].judgeDesk()
		all[id].judgeScreen()
	}
}

func (c *conversation) judgeScreen() {
	for _, l := range c.lines {
		at, has := c.place[l.Entry.Sum]
		has = has && !c.desk[at].Unverified
		switch {
		case l.Kind == vanished && !has:
			c.breaks(lastCopy, "%v has vanished from %s, and the desk does not have it", l.Entry, l.Who.Name)
		case l.Kind == vanished:
			c.breaks(lastCopy, "%v vanished from %s", l.Entry, l.Who.Name)
		case l.Kind == accepted && !has:
			c.breaks(tipsOnce, "%s took %v, and it never arrived", l.Who.Name, l.Entry)
		case l.Kind == shown && l.At < c.backedUpAt && l.Entry.Kind == lanternpost.Upload && !has:
			c.breaks(tipsKept, "%v had its receipt before the backup, and the desk does not have it", l.Entry)
		case l.Kind == listed && l.Who.End == sourceEnd && !slices.Equal(sums(l.Entries, lanternpost.Upload), sums(c.desk, lanternpost.Upload)):
			c.breaks(truthful, "%s shows %d documents as received, and the desk has %d", l.Who.Name, len(sums(l.Entries, lanternpost.Upload)), len(sums(c.desk, lanternpost.Upload)))
		case l.Kind == listed && !slices.Equal(sums(l.Entries, lanternpost.FromSource), sums(c.desk, lanternpost.FromSource)):
			c.breaks(truthful, "the %d messages that %s shows as saved are not the desk's %d", len(l.Entries), l.Who.Name, len(c.desk))
		}
	}
}
