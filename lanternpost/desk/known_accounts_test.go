//go:build slowbugs

package desk

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
)

func TestAnInvitationOpensNoRestrictedConversationToAnAdministrator(t *testing.T) {
	virtual.Test(t, testAnInvitationOpensNoRestrictedConversationToAnAdministrator)
}

func testAnInvitationOpensNoRestrictedConversationToAnAdministrator(t *testing.T) {
	if known.Bug(t, "K52", "the administrator reads the restricted tip") {
		return
	}
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	page, api := c.tip(c.Begin(), "the minister")
	c.program("bo", false).want(204, "PATCH", api, map[string]any{"editors": []string{"bo"}})
	ada.want(404, "GET", page, nil)
	c.pass(time.Minute)
	otherBrowser := c.stranger()
	otherBrowser.do("POST", invitationBy(ada, "bo"), c.joining())
	if _, text := otherBrowser.do("GET", page, nil); strings.Contains(text, "the minister") {
		t.Error("the administrator reads the restricted tip")
	}
}

func TestAGuesserAtAnEditorsAddressDoesNotLockHerOut(t *testing.T) {
	virtual.Test(t, testAGuesserAtAnEditorsAddressDoesNotLockHerOut)
}

func testAGuesserAtAnEditorsAddressDoesNotLockHerOut(t *testing.T) {
	if known.Bug(t, "K61", "she gets a 401") {
		return
	}
	c := open(t)
	c.editor("ada", true)
	const shared = "127.0.0.1" // from which she has just joined
	c.pass(time.Minute)
	for range freeGuesses {
		c.signInFrom(shared, "ada", "a guess", "guess")
	}
	if status := c.signInFrom(shared, "ada", passphrase, c.code()); status != http.StatusOK {
		t.Errorf("she gets a %d", status)
	}
}

func TestARemovalHoldsInACellThatIsCutOff(t *testing.T) {
	virtual.Test(t, testARemovalHoldsInACellThatIsCutOff)
}

func testARemovalHoldsInACellThatIsCutOff(t *testing.T) {
	if known.Bug(t, "311", "the removed editor reads a tip") {
		return
	}
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	_, api := c.tip(c.BeginIn(1), "the minister")
	c.at(1)
	bo.await(api, "the minister", true)
	c.setCut(true)
	c.at(0)
	ada.want(202, "POST", "/people", url.Values{"remove": {"bo"}})
	bo.want(401, "GET", api, nil)
	c.at(1)
	if _, text := bo.do("GET", api, nil); strings.Contains(text, "the minister") {
		t.Error("the removed editor reads a tip")
	}
}
