package newsroom

import (
	"reflect"
	"slices"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/conversation"
)

// No node of an earlier level serves beside one of level 5.
var calls = version.Format{Name: replica.SpoolFormat.Name, Oldest: 5, Newest: max(replica.SpoolFormat.Newest, 5)}

func TestGoldenCalls(t *testing.T) {
	golden.Record[asking[Change]](t, "change", calls)
	golden.Record[act[Change]](t, "act", calls)
	golden.Record[conversation.Deletion](t, "deletion", calls)
	golden.Record[conversation.Gathering](t, "gathering", calls)
	golden.Record[conversation.Restores](t, "restores", version.Format{Name: calls.Name, Oldest: 7, Newest: calls.Newest})
	golden.Record[yielding](t, "yielding", calls)
	golden.Record[search](t, "search", calls)
	golden.Record[finding](t, "finding", calls)
	golden.Record[changesQuestion](t, "changes-question", calls)
	golden.Record[changesPage](t, "changes-page", calls)
	golden.Record[conversation.Refolding](t, "refolding", calls)
}

func TestGoldenSubmission(t *testing.T) {
	sub := conversation.Submission{
		Asker: golden.Filled[conversation.Asker](), Key: "audit", Value: []byte("line"),
		Messages: []Message{{ID: "1", Author: "ana", Text: []byte("thanks")}, {ID: "2", Text: []byte("a note"), Note: true}, golden.Filled[Message]()},
	}
	for name, attachment := range map[string][]byte{"submission": nil, "submission-of-a-file": []byte("a file's record")} {
		sub.Messages[2].Attachment = attachment
		for _, sample := range golden.Samples(t, name, version.Format{Newest: 1}, func() []byte { return must.Get(peer.Append(nil, sub))(t) }) {
			if got := must.Get(peer.Parse[conversation.Submission](sample))(t); !reflect.DeepEqual(got, sub) {
				t.Errorf("the %s is %+v", name, got)
			}
		}
	}
	refused, _ := refusalOf(ErrIDTaken)
	for _, sample := range golden.Samples(t, "receipt", version.Format{Newest: 1}, func() []byte {
		return must.Get(peer.Append(nil, conversation.Submitted{Refusal: string(refused), Positions: []int{300}}))(t)
	}) {
		if got := must.Get(peer.Parse[conversation.Submitted](sample))(t); outcome(refusal(got.Refusal), nil) != ErrIDTaken || !slices.Equal(got.Positions, []int{300}) {
			t.Errorf("the receipt is %+v", got)
		}
	}
}
