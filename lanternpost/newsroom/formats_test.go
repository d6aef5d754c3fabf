package newsroom

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[predecessor](t, "head", replica.SpoolFormat)
	golden.Record[record](t, "document", replica.SpoolFormat)
	golden.Record[asking[Change]](t, "change", replica.SpoolFormat)
	golden.Record[deletion](t, "deletion", replica.SpoolFormat)
	golden.Record[Grounds](t, "grounds", replica.SpoolFormat)
	golden.Record[rejection](t, "rejection", replica.SpoolFormat)
	golden.Record[gathering](t, "gathering", replica.SpoolFormat)
	golden.Record[claim](t, "claim", replica.SpoolFormat)
}

// A field that is missing from a type's list would be dropped in silence.
func TestGoldenHeadAndPage(t *testing.T) {
	h := golden.Filled[head]()
	for i, sample := range golden.Samples(t, "stored-head", replica.SpoolFormat, func() []byte { return encode(h.fields) }) {
		want := h
		if replica.SpoolFormat.Oldest+i < versionLevel {
			want.Mark = 0
			want.Changed = time.Time{}
		}
		if got := must.Get(decodeHead(sample))(t); !reflect.DeepEqual(got, want) {
			t.Errorf("the head is %+v", got)
		}
		if !slices.Equal(encode(want.fields), sample) {
			t.Error("a head is not written as its level has it")
		}
		if _, err := decodeHead(sample[:len(sample)-1]); err == nil {
			t.Error("a head that is cut short is read")
		}
	}
	p := golden.Filled[page]()
	for _, sample := range golden.Samples(t, "page", replica.SpoolFormat, func() []byte { return encode(p.fields) }) {
		if got := must.Get(decodePage(sample))(t); !reflect.DeepEqual(got, p) {
			t.Errorf("the page is %+v", got)
		}
	}
}

func TestGoldenSubmission(t *testing.T) {
	sub := submission{
		id: lanternpost.ID{1}, editor: "ana", with: intake.Entry{Key: "audit", Value: []byte("line")},
		messages: []Message{{ID: "1", Author: "ana", Text: []byte("thanks")}, {ID: "2", Text: []byte("a note"), Note: true}},
	}
	for _, sample := range golden.Samples(t, "submission", version.Format{Newest: 1}, func() []byte { return must.Get(peer.Append(nil, sub))(t) }) {
		if got := must.Get(peer.Parse[submission](sample))(t); !reflect.DeepEqual(got, sub) {
			t.Errorf("the submission is %+v", got)
		}
	}
	refused, _ := refusalOf(ErrIDTaken)
	for _, sample := range golden.Samples(t, "receipt", version.Format{Newest: 1}, func() []byte { return must.Get(peer.Append(nil, submitted{refused, []int{300}}))(t) }) {
		if got := must.Get(peer.Parse[submitted](sample))(t); outcome(got.refusal, nil) != ErrIDTaken || !slices.Equal(got.positions, []int{300}) {
			t.Errorf("the receipt is %+v", got)
		}
	}
}

func TestGoldenMark(t *testing.T) {
	golden.Record[tenancy](t, "tenancy", markFormat)
	golden.Record[user](t, "archive-user", markFormat)
	m := golden.Filled[mark]()
	for _, sample := range golden.Samples(t, "mark", markFormat, func() []byte { return encodeMark(m) }) {
		var got mark
		if err := decodeMark(sample, &got); err != nil || got != m {
			t.Errorf("the mark is %+v: %v", got, err)
		}
	}
}
