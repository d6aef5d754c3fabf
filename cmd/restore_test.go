//go:build slowbugs

package cmd

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

func TestANamesNextHolderInheritsNothingAfterARevocationAndARestore(t *testing.T) {
	t.Parallel()
	w := openSite(t, 1)
	d := w.desks[0]
	ada := w.hire(d, "ada")
	conversation := w.tip(0)
	first := w.hire(d, "bo")
	first.do("PATCH", conversation, map[string]any{"editors": []string{"bo"}})
	w.backUp()
	must.Get(ada.request("POST", "/people", url.Values{"remove": {"bo"}}))(t)
	first.refused("GET", conversation, nil)
	w.hire(d, "bo").want(conversation, 404, 200, "bo was not removed")

	w.loseSpool()
	w.revoke()
	w.restore(d)
	w.start(d)
	// Until it is ready it may yet suspend everyone, which voids all earlier invitations.
	testnet.Eventually(t, "the desk to be ready", func() bool { return ada.status("GET", "/readyz") == http.StatusOK })
	w.hire(d, "bo").want(conversation, 404, 200, "the second bo reads the first one's conversation")
}

func TestADeskThatKnowsItsKeysAreRevokedAdmitsNobodyByThem(t *testing.T) {
	t.Parallel()
	w := openSite(t, 2)
	late := w.desks[1]
	ada := w.hire(late, "ada")
	late.stop()
	w.desks[0].stop()
	w.write("revoked.key", w.read("service.key"))
	w.write(late.intakeFile, strings.Replace(w.read(late.intakeFile), "service.key", "revoked.key", 1))
	w.revoke()
	w.start(w.desks[0])
	w.net.Await(t, func(v *directory.View) bool { return v.Charter(w.address).Revocations == 1 })

	late.launch()
	late.expect("its keys are revoked")
	invitation := strings.TrimPrefix(w.run("lanternpost-desk", "invite", late.file, "mallory", "--admin"), late.url)
	for what, path := range map[string]string{"an earlier sign-in": "/api/conversations", "an invitation by the revoked key": invitation} {
		if ada.status("GET", path) == http.StatusOK {
			t.Error("the revoked desk takes", what)
		}
	}
}
