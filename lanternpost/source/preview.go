package source

import (
	"fmt"
	"slices"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
)

// addPreview puts a long history's newest messages after what the device had, and before what has yet to leave it.
func (c *Client) addPreview(v *View, p *lanternpost.Preview, status lanternpost.Status) {
	text := c.Language().Say("Earlier messages, and all files, are still coming back. Wait for them before you write.")
	items := []Item{{Key: "coming", Position: -1, Notice: true, Previewed: true, Time: timeline.Today(time.Now()), DayOnly: true, Text: text}}
	for _, e := range p.Newest {
		item := timeline.Describe(c.Language(), e, status)
		item.Key = fmt.Sprint("newest-", e.EntryID)
		item.Previewed = true
		items = append(items, item)
		if !item.Mine {
			v.LastReply = e.EntryID
		}
	}
	at := len(v.Items)
	for at > 0 && v.Items[at-1].Pending {
		at--
	}
	v.Items = slices.Insert(v.Items, at, items...)
	v.Coming = true
	v.Shown = func() {} // what has arrived of the history is hidden
}
