package intake_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

// rewriteState changes the version of a session's saved state, on a node that is stopped.
func rewriteState(t *testing.T, cfg intake.Config, by int) {
	ctx := testservice.Context(t)
	spool := must.Get(replica.Open(ctx, must.Get(spoolconfig.Of(cfg))(t)))(t)
	defer spool.Close()
	entries, _, err := spool.Range(ctx, "s/", "", 0)
	must.Succeed(t, err)
	i := slices.IndexFunc(entries, func(e replica.Entry) bool { return strings.HasSuffix(e.Key, "/s") })
	if i < 0 {
		t.Fatal("no session is saved")
	}
	state := entries[i]
	state.Value[0] += byte(by)
	must.Succeed(t, spool.Swap(ctx, replica.Change{Key: state.Key, Value: state.Value}, state.Revision))
}

// The spool's level should prevent this. If a release ever gets that wrong, going back must still end no session.
func TestANewerSessionStopsTheNodeAndNotTheSession(t *testing.T) {
	virtual.Test(t, testANewerSessionStopsTheNodeAndNotTheSession)
}

func testANewerSessionStopsTheNodeAndNotTheSession(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(s.Source()))(t)
	s.Stop(0)

	rewriteState(t, s.Configs[0], +100)
	old := must.Get(intake.Listen(testservice.Context(t), s.Configs[0]))(t)
	if err := old.Wait(); !errors.Is(err, wick.ErrNewer) {
		t.Fatalf("the node ended with %v", err)
	}

	rewriteState(t, s.Configs[0], -100) // as a release that can read it would see it
	s.Start()
	if status := must.Get(s.Nodes[0].Status(testservice.Context(t), session.ID()))(t); status.State != wick.Open || session.Err() != nil {
		t.Errorf("the session is %v at the intake, and %v at the source", status.State, session.Err())
	}
}
