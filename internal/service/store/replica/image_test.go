package replica

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

var earlierLevel = SpoolFormat.Newest - 1

// readToConvert adds an entry that is another each time, as a real conversion's keys are.
func readToConvert(cfg Config) (*Image, []Entry, error) {
	entries := []Entry{{Key: "drawn", Value: []byte(rand.Text())}}
	im, err := ReadDiskImage(cfg, func(e Entry) { entries = append(entries, e) })
	return im, entries, err
}

func convertDisks(t *testing.T, configs ...Config) {
	for _, cfg := range configs {
		im, entries, err := readToConvert(cfg)
		must.Succeed(t, err)
		must.Succeed(t, im.ReplaceDisk(slices.Values(entries)))
		im.Close()
	}
}

// expectOneConversion fails unless the nodes all have the tip, and the same converted copy, and can prove it.
func expectOneConversion(t *testing.T, era uint64, nodes ...*testNode) {
	t.Helper()
	expectTip(t, nodes...)
	drawn := must.Get(nodes[0].Get(patient(t), "drawn"))(t).Value
	for _, n := range nodes {
		own := must.Get(n.prove(patient(t), false))(t)
		own.release()
		if e := must.Get(n.Get(patient(t), "drawn"))(t); drawn == nil || !bytes.Equal(e.Value, drawn) || n.Era() != era {
			t.Errorf("%s has %q in the era %x, and not %q in %x", n.cfg.Address, e.Value, n.Era(), drawn, era)
		}
	}
}

func TestAConvertedCellHasEveryWriteWhicheverDiskWasBehind(t *testing.T) {
	for behind := range 3 {
		for _, emptied := range []bool{false, true} {
			virtual.Run(t, fmt.Sprint(behind, emptied), func(t *testing.T) {
				configs := create(t, 3)
				nodes := start(t, configs...)
				era := nodes[0].Era()
				must.Succeed(t, nodes[0].write(patient(t), levelOp(nodes[0].aead, earlierLevel)))
				must.Succeed(t, nodes[behind].awaitLatest(patient(t)))
				nodes[behind].halt()
				fileLevel(t, configs[behind], earlierLevel)
				others := slices.Delete(nodes, behind, behind+1)
				saveTip(t, others[0])
				haltAtLevel(t, earlierLevel, others...)
				convertDisks(t, configs...)
				if emptied { // so the tip is on one disk alone
					must.Succeed(t, os.RemoveAll(others[0].cfg.Dir))
				}
				nodes = start(t, configs...)
				expectOneConversion(t, era, nodes...)
				halt(nodes...)
				expectOneConversion(t, era, start(t, configs...)...)
			})
		}
	}
}

// A disk that is converted twice stands for the next level's conversion.
func TestALoneNodeIsConvertedAgainAndAgain(t *testing.T) {
	virtual.Test(t, testALoneNodeIsConvertedAgainAndAgain)
}

func testALoneNodeIsConvertedAgainAndAgain(t *testing.T) {
	cfg := lone(t)
	n := start(t, cfg)[0]
	era := n.Era()
	saveTip(t, n)
	for range 3 {
		must.Succeed(t, n.save(t, Change{Key: "drawn", Delete: true}))
		haltAtLevel(t, earlierLevel, n)
		convertDisks(t, cfg)
		n = start(t, cfg)[0]
		expectOneConversion(t, era, n)
	}
}

func TestEqualLogsGetPlacesOfTheirOwnAndVotersTheLater(t *testing.T) {
	members := []member{{ID: 5}, {ID: 9, Learner: true}, {ID: 1}, {ID: 7}}
	var ranked []uint64
	for _, m := range members {
		ranked = append(ranked, (&Image{disk: report{ID: m.ID, Members: members}}).rank())
	}
	if !slices.Equal(ranked, []uint64{3, 1, 2, 4}) {
		t.Errorf("the ranks are %v", ranked)
	}
}

// The converter may be killed on either side of the moment at which it sets the original aside.
func TestAConversionThatIsCutShortServesNothingAndGoesOn(t *testing.T) {
	for _, setAsideYet := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint(setAsideYet), func(t *testing.T) {
			cfg := lone(t)
			n := start(t, cfg)[0]
			era := n.Era()
			saveTip(t, n)
			haltAtLevel(t, earlierLevel, n)
			convertDisks(t, cfg)
			member := datadir.ToMemberDir(cfg.Dir)
			must.Succeed(t, os.Rename(member, convertedPath(cfg.Dir)))
			if !setAsideYet {
				must.Succeed(t, os.Rename(datadir.ToMemberDir(asideIn(cfg.Dir)[0]), member))
			}
			expectRefusal(t, errorOf(Open(patient(t), cfg)), "wick-convert")
			if !setAsideYet {
				convertDisks(t, cfg)
			}
			if _, _, err := readToConvert(cfg); err != ErrConverted {
				t.Errorf("the last run says: %v", err)
			}
			expectOneConversion(t, era, start(t, cfg)...)
		})
	}
}

func TestNoNodeRunsDuringAConversion(t *testing.T) {
	virtual.Test(t, testNoNodeRunsDuringAConversion)
}

func testNoNodeRunsDuringAConversion(t *testing.T) {
	cfg := lone(t)
	haltAtLevel(t, earlierLevel, start(t, cfg)...)
	im, entries, err := readToConvert(cfg)
	must.Succeed(t, err)
	defer im.Close()
	_, _, err = readToConvert(cfg) // which looks at the disk as any release's node does
	expectRefusal(t, err, "is in use")
	must.Succeed(t, os.WriteFile(filepath.Join(datadir.ToMemberDir(cfg.Dir), "copied"), nil, 0o600))
	expectRefusal(t, im.ReplaceDisk(slices.Values(entries)), "has changed")
}

func TestADamagedDiskOrBackupIsNotConverted(t *testing.T) {
	virtual.Test(t, testADamagedDiskOrBackupIsNotConverted)
}

func testADamagedDiskOrBackupIsNotConverted(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		configs := create(t, nodes)
		started := start(t, configs...)
		saveTip(t, started[0])
		haltAtLevel(t, earlierLevel, started...)
		cfg := configs[0]
		var backup bytes.Buffer
		must.Succeed(t, Salvage(patient(t), cfg, &backup, func(what string) error { return errors.New(what) }))
		expectRefusal(t, errorOf(ReadBackupImage(cfg, bytes.NewReader(backup.Bytes()[:backup.Len()-1]), func(Entry) {})), "damaged")

		path := datadir.ToBackendFileName(cfg.Dir)
		sound := must.Get(os.ReadFile(path))(t)
		must.Succeed(t, os.WriteFile(path, bytes.ReplaceAll(sound, []byte(dataSpace+"tip"), []byte(dataSpace+"tap")), 0o600))
		before := glanceAt(cfg.Dir)
		_, _, err := readToConvert(cfg)
		expectRefusal(t, err, "is damaged")
		if glanceAt(cfg.Dir).differs(before) {
			t.Error("the disk was changed")
		}
	}
}

// An election makes a log longer and no revision later. So the copy that is sent may be of an earlier revision than a node's own.
func TestAConvertedDiskIsNotDamagedByACopyOfAnEarlierRevision(t *testing.T) {
	virtual.Test(t, testAConvertedDiskIsNotDamagedByACopyOfAnEarlierRevision)
}

func testAConvertedDiskIsNotDamagedByACopyOfAnEarlierRevision(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	era := nodes[0].Era()
	saveTip(t, nodes[0])
	haltAtLevel(t, earlierLevel, nodes...)
	for _, cfg := range configs {
		im, entries, err := readToConvert(cfg)
		must.Succeed(t, err)
		if im.rank() == 1 {
			im.disk.Last.Term++
			im.disk.Last.Index++
		}
		must.Succeed(t, im.ReplaceDisk(slices.Values(entries)))
		im.Close()
	}
	for range 2 {
		nodes = start(t, configs...)
		expectOneConversion(t, era, nodes...)
		halt(nodes...)
	}
	for _, cfg := range configs {
		if aside := asideIn(cfg.Dir); len(aside) != 1 {
			t.Errorf("%s has set aside more than its original: %v", cfg.Address, aside)
		}
	}
}
