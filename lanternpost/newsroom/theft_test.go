package newsroom_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A thief who ran a node has seen the proofs of the sources who began or returned meanwhile.
func TestAProofFromBeforeARevocationOpensNothing(t *testing.T) {
	virtual.Test(t, testAProofFromBeforeARevocationOpensNothing)
}

func testAProofFromBeforeARevocationOpensNothing(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	next := format.Proof{1}
	seen := next.Earlier(1)
	raw(t, r, [][]byte{format.Encode(format.Hello{Proof: seen})}, nil)
	id := find(t, r.Rooms[0], seen)
	returns := func() int {
		summary, err := r.Rooms[0].Look(t.Context(), id)
		if err != nil {
			return -1
		}
		return summary.Returns
	}
	testnet.Eventually(t, "the conversation is filed", func() bool { return returns() == 0 })

	revoked := filepath.Join(t.TempDir(), "service.key")
	must.Succeed(t, intake.Certify(r.KeyFile(), revoked, intake.Order{Add: []intake.Identity{{1}}, Revoke: true}))
	must.Succeed(t, os.Remove(revoked)) // this rig's node runs on the root's own file
	r.Restart(0)

	failsOpenly(t, raw(t, r, [][]byte{format.Append(format.Encode(format.Hello{Return: true, Proof: seen}), format.Ask{})}, nil))
	raw(t, r, [][]byte{format.Append(format.Encode(format.Hello{Return: true, Proof: next, Revocations: 1}), format.Ask{})}, nil)
	testnet.Eventually(t, "the source itself returns", func() bool { return returns() == 1 })
}
