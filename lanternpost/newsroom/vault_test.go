package newsroom_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A follower keeps a copy of the conversations by the vault alone, as an editors' program does.
type follower struct {
	t       *testing.T
	ctx     context.Context
	last    filing.Changes
	logs    map[lanternpost.ID]filing.Log
	unnamed map[lanternpost.ID]filing.Log // nil outside a census
	begun   int
}

func follow(t *testing.T, ctx context.Context) *follower {
	return &follower{t: t, ctx: ctx, logs: map[lanternpost.ID]filing.Log{}}
}

func (f *follower) poll(room *newsroom.Newsroom) {
	f.last = must.Get(room.Changes(f.ctx, f.last.Cursor))(f.t)
	if f.last.Begins {
		f.begun++
		f.unnamed = maps.Clone(f.logs)
	}
	var wanted []filing.From
	for _, c := range f.last.Changed {
		delete(f.unnamed, c.ID)
		if c.Stamp != f.logs[c.ID].Stamp {
			wanted = append(wanted, filing.From{ID: c.ID})
		}
	}
	for _, log := range must.Get(room.Logs(f.ctx, wanted))(f.t) {
		f.logs[log.Summary.ID] = log
		if log.Gone {
			delete(f.logs, log.Summary.ID)
		}
	}
	if f.last.Ends {
		for id := range f.unnamed {
			delete(f.logs, id)
		}
		f.unnamed = nil
	}
}

func (f *follower) until(room *newsroom.Newsroom, what string, done func() bool) {
	f.t.Helper()
	testnet.Eventually(f.t, what, func() bool {
		f.poll(room)
		return done()
	})
}

// await polls until the copy has exactly some conversations.
func (f *follower) await(room *newsroom.Newsroom, ids ...lanternpost.ID) {
	f.t.Helper()
	f.until(room, "the copy has the right conversations", func() bool {
		lacking := slices.ContainsFunc(ids, func(id lanternpost.ID) bool { return f.logs[id].Stamp == 0 })
		return f.unnamed == nil && len(f.logs) == len(ids) && !lacking
	})
}

func TestChangesCanBeFollowedThroughAnyNode(t *testing.T) {
	virtual.Test(t, testChangesCanBeFollowedThroughAnyNode)
}

func testChangesCanBeFollowedThroughAnyNode(t *testing.T) {
	r := rig.Start(t, 3, 0, newsroom.Config{})
	for _, room := range r.Rooms {
		watch(t, room)
	}
	kept := r.Begin()
	deleted := r.Begin()
	f := follow(t, newsroom.As(t.Context(), "ana"))
	for i := range 9 {
		reply(t, r.Rooms[0], kept.ID, fmt.Sprint("reply ", i))
		f.until(r.Rooms[i%3], "the copy has the reply", func() bool { return len(f.logs[kept.ID].Entries) == i+1 })
	}
	if f.begun != 3 {
		t.Errorf("three nodes took %d censuses", f.begun)
	}
	must.Succeed(t, r.Rooms[0].Delete(t.Context(), deleted.ID))
	r.Restart(1) // so that only a census can tell
	watch(t, r.Rooms[1])
	f.await(r.Rooms[1], kept.ID)

	upload(t, kept, 10)
	document(t, r.Rooms[1], kept.ID, 0)
	f.until(r.Rooms[1], "the copy has the document", func() bool { return len(f.logs[kept.ID].Entries) == 10 })
	must.Succeed(t, r.Rooms[1].DeleteDocument(t.Context(), kept.ID, 9))
	f.until(r.Rooms[1], "the copy has its deletion", func() bool { return f.logs[kept.ID].Entries[9].Document.Deleted })
	if log := must.Get(r.Rooms[1].Logs(f.ctx, []filing.From{{ID: kept.ID, Position: 10}}))(t)[0]; len(log.Documents) != 1 || !log.Documents[0].Document.Deleted {
		t.Errorf("from its end, the log is %+v", log)
	}
}

func TestChangesNameNothingThatIsRestrictedToOthers(t *testing.T) {
	virtual.Test(t, testChangesNameNothingThatIsRestrictedToOthers)
}

func testChangesNameNothingThatIsRestrictedToOthers(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	room := r.Rooms[0]
	watch(t, room)
	open := r.Begin()
	secret := r.Begin()
	must.Succeed(t, room.Change(t.Context(), secret.ID, newsroom.Change{Editors: &[]string{"ben"}}))
	f := follow(t, newsroom.As(t.Context(), "ana"))
	f.await(room, open.ID)
	reply(t, room, secret.ID, "hello")
	if log := must.Get(room.Logs(f.ctx, []filing.From{{ID: secret.ID}}))(t)[0]; !log.Gone || log.Entries != nil {
		t.Errorf("its log is %+v", log)
	}
	must.Succeed(t, room.Delete(t.Context(), secret.ID))
	reply(t, room, open.ID, "hello")
	f.poll(room)
	if changed := f.last.Changed; len(changed) != 1 || changed[0].ID != open.ID {
		t.Errorf("the changes are %+v", changed)
	}
}

func TestNoCensusEndsWhileACellIsSilent(t *testing.T) {
	virtual.Test(t, testNoCensusEndsWhileACellIsSilent)
}

func testNoCensusEndsWhileACellIsSilent(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	watch(t, r.Rooms[0])
	watch(t, r.Rooms[1])
	near := r.BeginIn(0)
	far := r.BeginIn(1)
	f := follow(t, t.Context())
	f.await(r.Rooms[0], near.ID, far.ID)

	r.Stop(1)
	f.last.Cursor = "damaged"
	reply(t, r.Rooms[0], near.ID, "hello")
	f.poll(r.Rooms[0])
	if !f.last.Begins || f.last.Ends || !slices.Equal(f.last.Silent, []int{1}) || len(f.logs[near.ID].Entries) != 1 {
		t.Errorf("the answer is %+v", f.last)
	}
	r.Restart(1)
	watch(t, r.Rooms[1])
	f.await(r.Rooms[0], near.ID, far.ID)
}

func keyStore(t *testing.T, room *newsroom.Newsroom) filing.KeyStore {
	return must.Get(room.KeyStore(t.Context()))(t)
}

func TestACellThatWasDownFetchesTheKeys(t *testing.T) {
	virtual.Test(t, testACellThatWasDownFetchesTheKeys)
}

func testACellThatWasDownFetchesTheKeys(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	office := r.SealMessages(false)
	r.Stop(1)
	office.Publish(map[uint16][]string{0: {"ana", "ben"}, 1: {"ben"}})
	r.Restart(1)
	testnet.Eventually(t, "both cells have the same", func() bool { return reflect.DeepEqual(keyStore(t, r.Rooms[1]), keyStore(t, r.Rooms[0])) })
	wraps := keyStore(t, r.Rooms[1]).Wraps
	if members := must.Get(r.Rooms[1].Members(t.Context()))(t); len(wraps) != 3 || !reflect.DeepEqual(members, map[string][]uint16{"ana": {0}, "ben": {0, 1}}) {
		t.Errorf("it has %d wraps, and the members %v", len(wraps), members)
	}
}

func TestARestoreLosesNoKeys(t *testing.T) {
	virtual.Test(t, testARestoreLosesNoKeys)
}

func testARestoreLosesNoKeys(t *testing.T) {
	for name, archive := range map[string]newsroom.Archive{"the archive has them": newsroom.Folder(t.TempDir()), "an editor has them": nil} {
		virtual.Step(t, name, func(t *testing.T) {
			r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive})
			office := r.SealMessages(false)
			office.Publish(map[uint16][]string{0: {"ana", "ben"}})
			restore := r.BackUp(0)
			office.Publish(map[uint16][]string{0: {"ana"}})
			want := keyStore(t, r.Rooms[0])
			if archive != nil {
				restore = func() { r.Recover(0) }
			}
			restore()
			testnet.Eventually(t, "they are back", func() bool {
				if archive == nil {
					must.Succeed(t, r.Rooms[0].AddToKeyStore(office.Editor("ana").Context(), want))
				}
				got := keyStore(t, r.Rooms[0])
				return reflect.DeepEqual(got.Personnel, want.Personnel) && reflect.DeepEqual(got.Wraps, want.Wraps)
			})
		})
	}
}

func TestTheKeyStoreTakesOnlyWhatBelongsInIt(t *testing.T) {
	virtual.Test(t, testTheKeyStoreTakesOnlyWhatBelongsInIt)
}

func testTheKeyStoreTakesOnlyWhatBelongsInIt(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	room := r.Rooms[0]
	ctx := office.Editor("ben").Context()
	oldList, oldPersonnel, _ := office.NextList(map[uint16][]string{0: {"ana", "ben"}})
	office.Publish(map[uint16][]string{0: {"ana"}})
	want := keyStore(t, room)

	signed, personnel, _ := office.NextList(map[uint16][]string{0: {"ben"}})
	forged := wick.SignDelegated(ed25519.NewKeyFromSeed(make([]byte, 32)), 9, must.Get(office.Trust.List.Marshal())(t))
	var flood []filing.Wrap
	for i := range 1000 {
		flood = append(flood, filing.Wrap{Sealed: []byte{byte(i), byte(i >> 8)}})
	}
	for name, err := range map[string]error{
		"another key's list":   room.PublishList(ctx, forged, personnel),
		"other personnel":      room.PublishList(ctx, signed, oldPersonnel),
		"what is no list":      room.PublishList(ctx, wick.SignDelegated(office.Enrolment, 9, []byte("x")), personnel),
		"a wrap that is large": room.AddToKeyStore(ctx, filing.KeyStore{Wraps: []filing.Wrap{{Sealed: make([]byte, 1000)}}}),
		"a flood of wraps":     room.AddToKeyStore(ctx, filing.KeyStore{Wraps: flood}),
	} {
		if !errors.Is(err, filing.ErrBadKeys) {
			t.Errorf("%s gives %v", name, err)
		}
	}
	must.Succeed(t, room.PublishList(ctx, oldList, oldPersonnel))
	must.Succeed(t, room.AddToKeyStore(ctx, filing.KeyStore{Personnel: [][]byte{personnel}, Applicants: []filing.Applicant{{Account: "ana", Identity: [64]byte{1}}}}))
	if got := keyStore(t, room); !reflect.DeepEqual(got, want) {
		t.Errorf("the store has become %+v", got)
	}
	for _, identity := range [][64]byte{{2}, {1}} {
		must.Succeed(t, room.AddToKeyStore(ctx, filing.KeyStore{Applicants: []filing.Applicant{{Account: "ben", Identity: identity}}}))
		if got := keyStore(t, room).Applicants; len(got) != 1 || got[0].Identity != identity {
			t.Errorf("those who wait are %+v", got)
		}
	}
}
