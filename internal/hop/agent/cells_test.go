package agent

import (
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/update"
)

func TestSourcesLearnOfACellWhatAMajorityHeard(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	f, l, _ := b.source()
	intake := b.nodes[len(b.nodes)-1]
	seen := func() directory.Cell {
		b.wait(2 * time.Second)
		b.send(l)
		return f.View().Cell(intake.Service, 7)
	}
	intake.Cell = 7
	intake.Report.Contact = "sealed"
	b.say(0, 1, 2)
	if c := seen(); len(c.Working) != 1 || c.Admission != directory.Open || c.Roster[0].Report.Contact != "sealed" {
		t.Fatalf("the cell is %+v", c)
	}

	intake.Report.Admission = directory.Closed
	intake.Report.Contact = "other"
	b.say(0)
	if c := seen(); c.Admission != directory.Open || c.Roster[0].Report.Contact != "sealed" {
		t.Errorf("one authority made it %+v", c)
	}
	b.say(1)
	if c := seen(); c.Admission != directory.Closed || c.Roster[0].Report.Contact != "other" {
		t.Errorf("two authorities made it %+v", c)
	}
}

func TestAReportIsSigned(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	book := b.book(0)
	book.Opinion.Entries[len(b.nodes)-1].Report.Admission = directory.Closed
	_, l, _ := b.source()
	if _, err := l.Apply(b.now, whole(book)); err != directory.ErrForged {
		t.Errorf("a gateway closed a cell: %v", err)
	}
}

func FuzzReport(f *testing.F) {
	f.Add(directory.Report{Admission: directory.Full, Contact: "sealed"}.Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		report, err := update.ParseReport(body)
		if err != nil {
			return
		}
		if again, err := update.ParseReport(report.Append(nil)); err != nil || again != report {
			t.Errorf("%+v came back as %+v, %v", report, again, err)
		}
	})
}
