package intake_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

// loseKeys deletes some keys from the spool of a node that is stopped, as a salvage leaves them out.
func loseKeys(t *testing.T, cfg intake.Config, prefix, suffix string) (lost int) {
	ctx := testservice.Context(t)
	spool := must.Get(replica.Open(ctx, must.Get(spoolconfig.Of(cfg))(t)))(t)
	defer spool.Close()
	entries, _, err := spool.Range(ctx, prefix, "", 0)
	must.Succeed(t, err)
	for _, e := range entries {
		if strings.HasSuffix(e.Key, suffix) {
			must.Succeed(t, spool.Swap(ctx, replica.Change{Key: e.Key, Delete: true}, e.Revision))
			lost++
		}
	}
	return lost
}

// convertSpool puts a stopped node's spool through the converter, as one of the last level whose salvage lost keys.
func convertSpool(t *testing.T, cfg intake.Config) {
	ctx := testservice.Context(t)
	spool := must.Get(replica.Open(ctx, must.Get(spoolconfig.Of(cfg))(t)))(t)
	defer spool.Close()
	w := &rewrite.Rewrite{Spool: rewrite.NewMemory(), From: 6}
	entries, _, err := spool.Range(ctx, "", "", 0)
	must.Succeed(t, err)
	for _, e := range entries {
		w.Spool.Put(e)
		must.Succeed(t, spool.Swap(ctx, replica.Change{Key: e.Key, Delete: true}, e.Revision))
	}
	must.Succeed(t, w.Convert())
	for e := range w.Spool.All() {
		must.Succeed(t, spool.Swap(ctx, replica.Change{Key: e.Key, Value: e.Value}, 0))
	}
}

func TestRecordsOutliveTheLossOfTheirSessionsState(t *testing.T) {
	t.Parallel()
	// With no state at all, a session is as one that is over and has lost its tomb.
	for name, suffix := range map[string]string{"some": "/s", "all": ""} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := testservice.Context(t)
			s := testservice.Start(t, testnet.Options{}, intake.Config{
				PackTables: []string{"tip"},
				Answer: func(tx *wick.Tx, more []byte) ([]byte, error) {
					if len(more) == 0 {
						tx.Delete("tip")
						return nil, nil
					}
					tip := append(tx.Get("tip"), more...)
					tx.Put("tip", tip)
					return tip, nil
				},
			})
			session := must.Get(s.Dial(s.Source()))(t)
			add := func(more string) string { return string(must.Get(s.Nodes[0].Call(ctx, session.ID(), []byte(more)))(t)) }
			add("1")
			session.Close()
			s.Stop(0)
			loseKeys(t, s.Configs[0], "s/", suffix)
			convertSpool(t, s.Configs[0])
			s.Start()
			add("2")
			testnet.Eventually(t, "it is packed", func() bool { return s.Nodes[0].Residents() == 0 })
			if got := add("3"); got != "123" {
				t.Errorf("the record is %q", got)
			}
			add("")
			testnet.Eventually(t, "it is deleted", func() bool { return s.Nodes[0].Residents() == 0 })
			s.Stop(0)
			if left := loseKeys(t, s.Configs[0], "s/", ""); left > 0 {
				t.Errorf("%d pieces of its state outlive its records", left)
			}
		})
	}
}

const welcomeSize = 1120

// Its secrets are saved with its welcome, and again without it once its source has answered.
func TestRecordsCanBeUsedThoughASalvageHasBroughtBackTheirSessionsOpening(t *testing.T) {
	virtual.Test(t, testRecordsCanBeUsedThoughASalvageHasBroughtBackTheirSessionsOpening)
}

func testRecordsCanBeUsedThoughASalvageHasBroughtBackTheirSessionsOpening(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{
		Answer: func(tx *wick.Tx, more []byte) ([]byte, error) {
			tip := append(tx.Get("tip"), more...)
			tx.Put("tip", tip)
			return tip, nil
		},
	})
	session := must.Get(s.Dial(s.Source()))(t)
	testnet.Eventually(t, "it has a record", func() bool {
		_, err := s.Nodes[0].Call(ctx, session.ID(), []byte("1"))
		return err == nil
	})
	session.Close()
	s.Stop(0)
	spool := must.Get(replica.Open(ctx, must.Get(spoolconfig.Of(s.Configs[0]))(t)))(t)
	entries, _, err := spool.Range(ctx, "s/", "", 0)
	must.Succeed(t, err)
	e := entries[slices.IndexFunc(entries, func(e replica.Entry) bool { return strings.HasSuffix(e.Key, "/k") })]
	must.Succeed(t, spool.Swap(ctx, replica.Change{Key: e.Key, Value: append(e.Value, make([]byte, welcomeSize)...)}, e.Revision))
	spool.Close()
	s.Start()
	if got, err := s.Nodes[0].Call(ctx, session.ID(), []byte("2")); string(got) != "12" {
		t.Errorf("the record is %q: %v", got, err)
	}
}

// Packing deletes a session's keys in one write, and a salvage may undo some of those deletions.
func TestAPackedSessionIsWholeThoughASalvageHasBroughtBackSomeOfItsKeys(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]string{"its tomb": "t/", "its state": "s/"} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := testservice.Context(t)
			s := testservice.Start(t, testnet.Options{}, intake.Config{
				PackTables: []string{"tip"},
				Answer: func(tx *wick.Tx, more []byte) ([]byte, error) {
					tip := append(tx.Get("tip"), more...)
					tx.Put("tip", tip)
					return tip, nil
				},
			})
			session := must.Get(s.Dial(s.Source()))(t)
			add := func(more string) string { return string(must.Get(s.Nodes[0].Call(ctx, session.ID(), []byte(more)))(t)) }
			atRest := func(do func(*replica.Replica)) {
				s.Stop(0)
				spool := must.Get(replica.Open(ctx, must.Get(spoolconfig.Of(s.Configs[0]))(t)))(t)
				do(spool)
				spool.Close()
				convertSpool(t, s.Configs[0])
				s.Start()
			}
			testnet.Eventually(t, "it is open", func() bool {
				_, err := s.Nodes[0].Status(ctx, session.ID())
				return err == nil
			})
			add("1")
			session.Close()
			keys := []replica.Entry{{Key: "t/" + session.ID().String(), Value: []byte{1}}}
			atRest(func(spool *replica.Replica) {
				state, _, err := spool.Range(ctx, "s/", "", 0)
				must.Succeed(t, err)
				keys = append(keys, state...)
				for _, e := range state {
					must.Succeed(t, spool.Swap(ctx, replica.Change{Key: e.Key, Delete: true}, e.Revision))
				}
			})
			add("2")
			testnet.Eventually(t, "it is packed", func() bool { return s.Nodes[0].Residents() == 0 })
			atRest(func(spool *replica.Replica) {
				for _, e := range keys {
					if strings.HasPrefix(e.Key, back) {
						must.Succeed(t, spool.Swap(ctx, replica.Change{Key: e.Key, Value: e.Value}, 0))
					}
				}
			})
			if got := add("3"); got != "123" {
				t.Errorf("the record is %q", got)
			}
		})
	}
}
