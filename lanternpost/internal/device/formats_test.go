package device

import (
	"fmt"
	"slices"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[Head](t, "head", version.Format{Name: Format.Name, Oldest: 6, Newest: Format.Newest})
	golden.Record[Entry](t, "entry", Format)
	golden.Record[Keys](t, "keys", Format)
}

func TestAFolderOfVersion5KeepsItsOrder(t *testing.T) {
	k := begin(t)
	k.hear(reply(3, "c"), reply(1, "a"), reply(2, "b"))
	k.records.Put(headKey, []byte(`{"Version":5,"Stage":3,"Entries":3,"Splices":[{"From":1,"To":3,"Before":0}]}`))
	for range 2 {
		k.Device = must.Get(Load(k.records, [32]byte{1}))(t)
		if order := k.Order(); !slices.Equal(order, []int{1, 2, 0}) || k.Stage != Ready {
			t.Errorf("the order is %v, at stage %d", order, k.Stage)
		}
		must.Succeed(t, k.Save())
	}
}

func TestAReturnThatVersion5BeganBeginsAgain(t *testing.T) {
	d := must.Get(Load(Map{headKey: []byte(`{"Version":5,"Stage":2,"Next":{"Return":true},"Census":{"Run":1}}`)}, [32]byte{1}))(t)
	if d.Stage != Leaving || !d.Next.Return {
		t.Errorf("it is at stage %d, and goes on by %+v", d.Stage, d.Next)
	}
}

func TestWhatVersion5SealedWithNoListIsSealedAgain(t *testing.T) {
	for _, c := range []struct {
		stage, want Stage
		keys        int
	}{{Ready, Leaving, 2}, {Beginning, Leaving, 2}, {Ready, Ready, 3}} {
		head := fmt.Appendf(nil, `{"Version":5,"Stage":%d,"Sealing":{"Keys":%d},"Outbox":{"Flight":[{"End":9}]}}`, c.stage, c.keys)
		d := must.Get(Load(Map{headKey: head}, [32]byte{1}))(t)
		if d.Stage != c.want || d.Stage == Leaving && (d.Outbox.Waiting != 1 || d.Next.Return != (c.stage == Ready)) {
			t.Errorf("%+v is at stage %d, with %+v, and goes on by %+v", c, d.Stage, d.Outbox, d.Next)
		}
	}
}
