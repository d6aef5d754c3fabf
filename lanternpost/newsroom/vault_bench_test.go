//go:build unix

package newsroom_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// BenchmarkCatchingUp is the newsroom's part when an editor's program first fetches 100,000 conversations.
func BenchmarkCatchingUp(b *testing.B) {
	r, _, _ := convertedDay(b, 100_000)
	room := r.Rooms[0]
	var all []filing.From
	b.Run("census", func(b *testing.B) {
		for b.Loop() {
			all = nil
			for answer := (filing.Changes{}); !answer.Ends; {
				answer = must.Get(room.Changes(b.Context(), answer.Cursor))(b)
				for _, c := range answer.Changed {
					all = append(all, filing.From{ID: c.ID})
				}
			}
		}
		b.ReportMetric(float64(len(all)), "conversations")
	})
	b.Run("logs", func(b *testing.B) {
		entries := 0
		for b.Loop() {
			for some := range slices.Chunk(all, filing.MaxLogs) {
				for _, log := range must.Get(room.Logs(b.Context(), some))(b) {
					entries += len(log.Entries)
				}
			}
		}
		b.ReportMetric(float64(entries/b.N), "entries")
	})
}

func BenchmarkSealingWhatIsStored(b *testing.B) {
	const count = 3000
	for range b.N {
		b.StopTimer()
		r, _, _ := convertedDay(b, count)
		began := cpuTime()
		b.StartTimer()
		if done := must.Get(r.Rooms[0].SealStored(b.Context()))(b); done.Sealed != count {
			b.Fatalf("it has done %+v", done)
		}
		b.ReportMetric(float64((cpuTime()-began).Microseconds())/count, "cpu-µs/conversation")
	}
}

// BenchmarkWhatSealingAddsToTheSpool opens conversations one at a time, and sends each a reply.
func BenchmarkWhatSealingAddsToTheSpool(b *testing.B) {
	for _, sealed := range []bool{false, true} {
		b.Run(fmt.Sprint("sealed=", sealed), func(b *testing.B) {
			saved := make(chan struct{}, 16)
			r := rig.Start(b, 1, 0, newsroom.Config{Events: newsroom.Events{Saved: func(newsroom.Ref, int) { saved <- struct{}{} }}})
			message := func(lanternpost.ID) newsroom.Message { return newsroom.Message{Text: make([]byte, 200)} }
			if sealed {
				office := r.SealMessages(false)
				office.Publish(map[uint16][]string{0: {"ana"}})
				message = func(id lanternpost.ID) newsroom.Message {
					return office.Editor("ana").Seal(id, lanternpost.FromEditor, make([]byte, 200))
				}
			}
			node := r.Rooms[0].Node()
			commits := func() int64 {
				time.Sleep(300 * time.Millisecond) // for the acknowledgements
				last := must.Get(node.Get(b.Context(), "probe"))(b)
				must.Succeed(b, node.Swap(b.Context(), intake.Entry{Key: "probe", Value: []byte{1}, Version: last.Version}))
				return must.Get(node.Get(b.Context(), "probe"))(b).Version - last.Version - 1
			}
			totals := map[string]int64{}
			for b.Loop() {
				commits()
				source := r.Begin()
				totals["commits/opening"] += commits()
				must.Get(r.Rooms[0].Send(b.Context(), source.ID, message(source.ID)))(b)
				<-saved
				totals["commits/reply"] += commits()
				source.Close()
				for len(saved) > 0 { // that event may be repeated
					<-saved
				}
				for record := range node.Records(b.Context(), source.Box(), "") {
					totals["records"]++
					totals["bytes"] += int64(len(record.Value))
				}
			}
			for unit, total := range totals {
				b.ReportMetric(float64(total)/float64(b.N), unit)
			}
		})
	}
}
