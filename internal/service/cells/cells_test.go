package cells

import (
	"reflect"
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
)

func TestWhatTheAuthoritiesForgetIsKeptWhileItBelongs(t *testing.T) {
	var key ContactKey
	entry := func(identity byte, contact string) (e directory.Entry) {
		e.Identity = link.Key{identity}
		e.Status = directory.Working
		e.Report.Contact = contact
		return e
	}
	before := List{
		{0, directory.Closed, []Node{{link.Key{1}, "one", true}}, false},
		{1, directory.Open, []Node{{link.Key{2}, "two", true}, {link.Key{3}, "three", true}, {link.Key{4}, "four", true}}, false},
		{2, directory.Open, []Node{{link.Key{5}, "revoked", true}}, false},
	}
	viewed := []directory.Cell{{Number: 1, Roster: []directory.Entry{
		entry(2, key.Seal(Contact{Cell: 1, Address: "moved"})), entry(3, key.Seal(Contact{Address: "of another cell"})), entry(6, "short"),
	}}}
	next := before.Next(viewed, key, func(_ uint8, node link.Key) bool { return node != link.Key{5} })
	want := List{
		{0, directory.Closed, []Node{{link.Key{1}, "one", false}}, false},
		{1, directory.Open, []Node{{link.Key{2}, "moved", true}, {link.Key{3}, "three", true}, {link.Key{6}, "", true}, {link.Key{4}, "four", false}}, false},
	}
	if !reflect.DeepEqual(next, want) {
		t.Errorf("got %v", next)
	}

	dir := t.TempDir()
	for _, l := range []List{next, next[:1]} {
		must.Succeed(t, l.Lasting().Save(dir))
		if loaded := Load(dir); !reflect.DeepEqual(loaded, l.Lasting()) || loaded.Live() {
			t.Errorf("%v came back as %v", l, loaded)
		}
	}
}

// A command adds its file's own cell at the end, if no node has named it.
func TestACellIsFoundWhereverItIsInTheList(t *testing.T) {
	list := List{{Number: 1}, {Number: 0}}
	for _, cell := range list {
		if _, found := list.Find(cell.Number); !found {
			t.Errorf("cell %d is not found", cell.Number)
		}
	}
}

// A view has no report from a node whose certificate is withdrawn, or that restarted authorities never heard.
// A cell that then counted as open would be waited for, and for ever, once it had left the roster.
func TestARetiredCellStaysSoWhenItsReportsAreGone(t *testing.T) {
	before := List{{1, directory.Retired, []Node{{Identity: link.Key{1}}}, false}}
	after := func(identity byte, status directory.Status) directory.Admission {
		var e directory.Entry
		e.Identity = link.Key{identity}
		e.Status = status
		viewed := []directory.Cell{{Number: 1, Roster: []directory.Entry{e}}}
		return before.Next(viewed, ContactKey{}, func(uint8, link.Key) bool { return true })[0].Admission
	}
	if after(1, directory.Absent) != directory.Retired {
		t.Error("the cell is no longer retired")
	}
	if after(2, directory.Absent) == directory.Retired || after(1, directory.Working) == directory.Retired {
		t.Error("a new cell of that number is taken for the retired one")
	}
}

func TestAContactShowsWhetherItsShelfIsTheSame(t *testing.T) {
	var key ContactKey
	for _, address := range []string{"", "desk:1"} {
		report := func(shelf []byte, unreached bool) directory.Report {
			return directory.Report{Contact: key.Seal(Contact{Cell: 1, Address: address, Shelf: shelf, Unreached: unreached})}
		}
		first := report([]byte("first"), false)
		cut := report([]byte("first"), true)
		if first.Shelf() == "" || first.Shelf() != cut.Shelf() || !cut.Unreached() || key.open(1, cut.Contact) != address {
			t.Errorf("one shelf is sealed as %q and %q", first.Contact, cut.Contact)
		}
		if report([]byte("other"), false).Shelf() == first.Shelf() || report(nil, false).Shelf() != "" {
			t.Error("another shelf, or none, passes for the first")
		}
	}
}

func TestAContactOpensWithOrWithoutItsMark(t *testing.T) {
	var key ContactKey
	for _, address := range []string{"", "desk:1"} {
		plain := directory.Report{Contact: key.Seal(Contact{Cell: 1, Address: address})}
		marked := directory.Report{Contact: key.Seal(Contact{Cell: 1, Address: address, Unreached: true})}
		if plain.Unreached() || !marked.Unreached() || key.open(1, plain.Contact) != address || key.open(1, marked.Contact) != address {
			t.Errorf("%q is sealed as %q and %q", address, plain.Contact, marked.Contact)
		}
	}
}
