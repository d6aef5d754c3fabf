package desk

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/testnet"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// BenchmarkInboxOfAMillion draws pages of an inbox that is spread over 25 cells of one node. The
// nodes and their sockets are real, and all in this process. The conversations are only in the
// indexes, and the cells are otherwise idle.
func BenchmarkInboxOfAMillion(b *testing.B) {
	const (
		cells = 25
		each  = 40_000
	)
	r := rig.StartCells(b, cells, 1, newsroom.Config{})
	var d *Desk
	for cell, room := range r.Rooms {
		d = New(room, Config{Key: Key{1}})
		for i := range each {
			d.index.addSample(i*cells + cell)
		}
	}
	ada := &account{Name: "ada"}
	count := listRequest{Editor: ada.Name, Limit: pageSize, Counted: true}
	testnet.Eventually(b, "every cell answers", func() bool {
		all, _ := d.list(b.Context(), count)
		return all.Counts[viewInbox] == cells*each
	})
	middle := d.index.all()[0].place().String()
	for name, address := range map[string]string{"first": "/", "later": "/?after=" + middle, "unread": "/?view=unread", "search": "/?q=absent+words"} {
		b.Run(name, func(b *testing.B) {
			request := httptest.NewRequest("GET", address, nil)
			request.ParseForm()
			var took []time.Duration
			for b.Loop() {
				began := time.Now()
				page := httptest.NewRecorder()
				if err := d.inboxPage(&visit{page, request, b.Context(), ada}); err != nil {
					b.Fatal(err)
				}
				took = append(took, time.Since(began))
				if strings.Contains(page.Body.String(), "No answer from") {
					b.Fatal("a cell was silent")
				}
			}
			slices.Sort(took)
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
		})
	}
}
