package desk

import (
	"testing"

	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

func TestADeskThatHearsNoRosterCallsNoListComplete(t *testing.T) {
	virtual.Test(t, testADeskThatHearsNoRosterCallsNoListComplete)
}

func testADeskThatHearsNoRosterCallsNoListComplete(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	c.tip(c.Begin(), "a tip")
	ada.await("/api/conversations", `"incomplete":false`, true)
	c.StopNetwork()
	testnet.Eventually(t, "the desk is cut off", c.Rooms[0].Node().CutOff)
	ada.want(200, "GET", "/api/conversations", nil, "a tip", `"incomplete":true`)
	ada.want(200, "GET", "/", nil, "a tip", "cut off from the mix network")
}
