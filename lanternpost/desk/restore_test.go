package desk

import (
	"net/url"
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestARemovedEditorStaysOutAfterARestore(t *testing.T) {
	if known.Bug(t, 318) {
		return
	}
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	restore := c.BackUp(0)
	ada.do("POST", "/people", url.Values{"remove": {"bo"}})
	bo.want(401, "GET", "/api/conversations", nil)
	restore()
	c.openDesk(0)
	c.at(0)
	bo.want(401, "GET", "/api/conversations", nil)
}
