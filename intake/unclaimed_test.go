package intake_test

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/birth"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// stoppedWith returns another machine's settings for a node that has used an archive, and that node's backup.
func stoppedWith(t *testing.T, a intake.Archive) (elsewhere intake.Config, backup []byte) {
	s := testservice.StartQuickly(t, testnet.Options{Intakes: 1}, intake.Config{Archives: []intake.Archive{a}})
	ctx := testservice.Context(t)
	must.Succeed(t, s.Nodes[0].Archived(ctx))
	must.Succeed(t, s.Nodes[0].Archived(ctx))
	var saved bytes.Buffer
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(s.Configs[0]))(t)))(t)
	defer admin.Close()
	must.Succeed(t, admin.Backup(ctx, &saved))
	s.Stop(0)
	elsewhere = s.Configs[0]
	elsewhere.Dir = t.TempDir()
	return elsewhere, saved.Bytes()
}

func TestAFolderThatIsNewOrACopyTakesTheOperatorsWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		if birth.Identity(folder) == 0 {
			t.Skip("this kernel does not tell a folder from a copy")
		}
		elsewhere, backup := stoppedWith(t, intake.FolderArchive(folder))
		original := folder + ".original"
		must.Succeed(t, os.Rename(folder, original))
		for _, r := range []intake.Recovery{{Copy: bytes.NewReader(backup)}, {}} {
			if _, err := intake.Recover(testservice.Context(t), elsewhere, r); !errors.Is(err, intake.ErrUnproven) {
				t.Fatalf("from a backup: %v; the recovery gives %v", r.Copy != nil, err)
			}
			must.Succeed(t, os.RemoveAll(folder))
			must.Succeed(t, os.CopyFS(folder, os.DirFS(original)))
		}
		must.Succeed(t, os.RemoveAll(folder))
		must.Succeed(t, os.Rename(original, folder))
		must.Get(intake.Recover(testservice.Context(t), elsewhere, intake.Recovery{}))(t)
	})
}

// Nothing shows that it is the same folder, as on another machine or after a reboot.
func TestAnImageOfAFoldersDiskTakesTheOperatorsWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := &storetest.Archive{Name: "folder", IsLocal: true}
		elsewhere, _ := stoppedWith(t, folder)
		image := &storetest.Archive{Name: "folder", IsLocal: true}
		image.Change(func(objects map[string][]byte) { maps.Copy(objects, folder.Objects()) })
		elsewhere.Archives = []intake.Archive{image}
		if _, err := intake.Recover(testservice.Context(t), elsewhere, intake.Recovery{}); !errors.Is(err, intake.ErrUnproven) {
			t.Error("the recovery gives", err)
		}
	})
}

func TestAnArchiveThatWasPutBackDoesNotPassForWholeWithNoAuthority(t *testing.T) {
	if known.Bug(t, "1456", "passes for whole") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		s, a := startWatched(t, 3)
		ctx := testservice.Context(t)
		must.Succeed(t, s.Nodes[0].Archived(ctx))
		earlier := &storetest.Archive{Name: "a"}
		earlier.Change(func(objects map[string][]byte) { maps.Copy(objects, a.Objects()) })
		time.Sleep(15 * time.Second)
		s.Stop(0)
		var network storetest.Cutter
		network.Cut.Store(true)
		elsewhere := s.Configs[0]
		elsewhere.Dir = t.TempDir()
		elsewhere.DialContext = network.Dial
		elsewhere.Archives = []intake.Archive{earlier}
		end := must.Get(intake.LogHead(ctx, elsewhere))(t)
		if got, err := intake.Recover(ctx, elsewhere, intake.Recovery{Died: end, Stopped: true}); err == nil && !got.Stale {
			t.Error("the earlier log passes for whole")
		}
	})
}
