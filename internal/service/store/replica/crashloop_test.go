package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestANodeThatKeepsFailingBeginsFewTerms(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := create(t, 3)
		nodes := start(t, configs...)
		failing := applicant{Address: configs[2].Address, Cluster: nodes[2].Era(), ID: uint64(nodes[2].etcd.MemberID())}
		nodes[2].halt()
		admit := func() bool {
			for _, n := range nodes[:2] {
				if n.leading() {
					_, err := n.admit(patient(t), failing)
					return err == nil
				}
			}
			return false
		}
		admitted := 0
		for range 40 {
			if admit() {
				admitted++
			}
			time.Sleep(time.Second)
		}
		if admitted < freeAdmissions || admitted > 8 {
			t.Errorf("it is admitted %d times in 40", admitted)
		}
		time.Sleep(mostAdmitPause + shortRun)
		for range 2 {
			if !admit() {
				t.Error("it is still held back after a rest")
			}
		}
	})
}

func TestADiskThatTakesNoWriteAsksForNoAdmission(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := create(t, 3)
		nodes := start(t, configs...)
		nodes[2].halt()
		must.Succeed(t, nodes[0].testWrite(patient(t), time.Minute))
		term := nodes[0].etcd.Term()
		must.Succeed(t, os.MkdirAll(filepath.Join(configs[2].Dir, probeName, "in the way"), 0o700))
		s, err := Open(patient(t), configs[2])
		if err == nil {
			s.Close()
		}
		if err == nil || nodes[0].etcd.Term() != term {
			t.Errorf("it opens with %v, and the term goes from %d to %d", err, term, nodes[0].etcd.Term())
		}
	})
}
