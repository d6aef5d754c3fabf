package source

import (
	"errors"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// The list of words has both spellings.
func TestACodenameWorksWithYoYoTypedAsOneWord(t *testing.T) {
	virtual.Test(t, testACodenameWorksWithYoYoTypedAsOneWord)
}

func testACodenameWorksWithYoYoTypedAsOneWord(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	enter := func(word string, returning bool) error {
		c := New(t.TempDir(), r.Network)
		defer c.Lock()
		codename := must.Get(lanternpost.ParseCodename("abacus abdomen abide ability ablaze able " + word))(t)
		return c.Enter(t.Context(), Entrance{Address: r.Address, Codename: codename, Return: returning})
	}
	must.Succeed(t, enter("yo-yo", false))
	err := enter("yoyo", true)
	if errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatal("the codename is called unknown")
	}
	must.Succeed(t, err)
}
