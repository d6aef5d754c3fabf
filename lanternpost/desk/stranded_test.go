package desk

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/newsroom"
)

func TestWhatIsKeptToSalvagedStaysStrandedInASealedNewsroom(t *testing.T) {
	virtual.Test(t, testWhatIsKeptToSalvagedStaysStrandedInASealedNewsroom)
}

func testWhatIsKeptToSalvagedStaysStrandedInASealedNewsroom(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	c.program(conversation.Salvaged, false)
	c.seal(false, map[uint16][]string{0: {"ada", conversation.Salvaged}})
	s := c.Begin()
	page, _ := c.tip(s, "a tip")
	must.Succeed(t, c.Rooms[0].Change(t.Context(), s.ID, newsroom.Change{Editors: &[]string{conversation.Salvaged}}))
	ada.await("/", "No editor can see 1 ", true)
	must.Get(c.all[0].HandOver(ada.context(), screens.HandOver{Key: conversation.Salvaged, Heir: "ada"}))(t)
	ada.want(200, "GET", page, nil)
}
