package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
)

// The spool is given what a salvage finds when one of two vaults is as it was earlier.
func TestASalvageLeavesEachPackedSessionOnlyInItsOwnVault(t *testing.T) {
	t.Parallel()
	var ids [][16]byte // of one shard, in order
	for id := [16]byte{}; len(ids) < 3; id[0]++ {
		for store.ShardOf(id[:]) != 0 {
			rand.Read(id[1:])
		}
		ids = append(ids, id)
	}
	_, end := vault.Seek(ids[1])
	lower := end + "."
	upper := vault.Last(ids[2]).Key
	with := func(key string, age byte, sessions ...int) (v vault.Vault) {
		v.Key = key
		for _, i := range sessions {
			v.Add(vault.Session{ID: ids[i], Tomb: []byte{age}})
		}
		return v
	}
	for name, c := range map[string]struct {
		earlier, later vault.Vault
		deleted        bool   // the first session was, between the two
		want           string // each vault's sessions, and which of the two had them
	}{
		"half of a split is undone":   {with(upper, 1, 0, 1, 2), with(lower, 2, 1), true, "| 1:2 | 2:1 "},
		"the next split is half lost": {with(upper, 1, 0, 1, 2), with(lower, 2, 1), false, "| 0:1 1:2 | 2:1 "},
		"an emptied vault is back":    {with(lower, 1, 1), with(upper, 2, 0, 1, 2), false, "| 0:2 1:2 | 2:2 "},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := testservice.Context(t)
			s := testservice.New(t, testnet.Options{}, intake.Config{})
			file := intakeFile{filepath.Join(t.TempDir(), "intake.toml")}
			must.Succeed(t, os.WriteFile(file.Config, must.Get(toml.Marshal(s.Configs[0]))(t), 0o600))
			cfg := must.Get(file.load())(t)
			spool := must.Get(replica.Open(ctx, cfg))(t)
			must.Succeed(t, spool.Swap(ctx, c.earlier.Changes()[0], 0))
			if c.deleted { // it has a key for its tomb meanwhile
				tomb := fmt.Sprintf("t/%x", ids[0])
				must.Succeed(t, spool.Swap(ctx, store.Change{Key: tomb, Value: []byte{1}}, 0))
				must.Succeed(t, spool.Swap(ctx, store.Change{Key: tomb, Delete: true}, must.Get(spool.Get(ctx, tomb))(t).Revision))
			}
			must.Succeed(t, spool.Swap(ctx, c.later.Changes()[0], 0))
			spool.Close()
			must.Succeed(t, os.RemoveAll(filepath.Join(cfg.Dir, "member", "wal"))) // so that it knows of a loss

			backup := filepath.Join(t.TempDir(), "backup")
			must.Succeed(t, (&clusterSalvage{file, backup, true}).Run(ctx))
			must.Succeed(t, os.RemoveAll(cfg.Dir))
			must.Succeed(t, (&clusterRestore{file, backup}).Run(ctx))
			spool = must.Get(replica.Open(ctx, cfg))(t)
			defer spool.Close()
			entries, _, err := spool.Range(ctx, vault.Space, "", 0)
			must.Succeed(t, err)
			got := ""
			for _, e := range entries {
				got += "| "
				for _, session := range must.Get(vault.Parse(e))(t).Sessions {
					got += fmt.Sprintf("%d:%d ", session.ID[0], session.Tomb[0])
				}
			}
			if got != c.want {
				t.Errorf("the vaults have %q, and not %q", got, c.want)
			}
		})
	}
}
