package replica

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestWhenAListIsDue(t *testing.T) {
	up := voter{heard: true}
	missesLast := voter{heard: true, unheard: []string{"3"}}
	for name, c := range map[string]struct {
		others []voter
		want   []uint64
	}{
		"all run":                       {[]voter{up, up}, nil},
		"both miss the third":           {[]voter{missesLast, {}}, []uint64{1, 2}},
		"only the leader misses it":     {[]voter{up, {}}, nil},
		"only the follower misses it":   {[]voter{missesLast, up}, nil},
		"its disk hangs":                {[]voter{up, {heard: true, sick: true}}, []uint64{1, 2}},
		"it is about to stop":           {[]voter{up, {heard: true, leaving: true}}, []uint64{1, 2}},
		"one is gone, and one stops":    {[]voter{{heard: true, leaving: true, unheard: []string{"3"}}, {}}, []uint64{1, 2}},
		"one stops, and one is unheard": {[]voter{{heard: true, leaving: true}, {}}, nil},
		"both are gone":                 {[]voter{{}, {}}, nil},
		"one of five is gone":           {[]voter{missesLast, {}, missesLast, missesLast}, nil},
		"it is alone":                   {nil, nil},
	} {
		r := roster{self: 1, settled: true, voters: append([]voter{up}, c.others...)}
		for i := range r.voters {
			r.voters[i].member = member{ID: uint64(i + 1), Address: string(rune('1' + i))}
		}
		if got := idsOf(r.dueList()); !slices.Equal(got, c.want) {
			t.Errorf("%s: it lists %v, want %v", name, got, c.want)
		}
	}
}

func TestASlowFollowerHoldsNothingUpAndChangesNoList(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := startWired(t, 3).nodes
		before := must.Get(nodes[0].latest(inSyncKey))(t).GetModRevision()
		for _, stall := range []time.Duration{200, 700, 1500, 3000} {
			nodes[2].timed.mu.Lock()
			for began := time.Now(); time.Since(began) < stall*time.Millisecond; time.Sleep(signEvery) {
				if err := nodes[0].testWrite(t.Context(), signEvery); err != nil {
					t.Error("a write waited for the slow follower:", err)
				}
			}
			nodes[2].timed.mu.Unlock()
			must.Succeed(t, nodes[2].testWrite(t.Context(), time.Second))
		}
		if must.Get(nodes[0].latest(inSyncKey))(t).GetModRevision() != before {
			t.Error("the set was changed")
		}
	})
}

func TestAFollowerThatTakesNothingIsNotListedWhileAnotherIsAway(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startWired(t, 3)
		c.nodes[1].timed.mu.Lock()
		t.Cleanup(c.nodes[1].timed.mu.Unlock)
		c.vanish(c.nodes[2])
		time.Sleep(slowestSync / 2)
		c.mend()
		must.Succeed(t, c.nodes[0].testWrite(t.Context(), 30*time.Second))
	})
}

func TestASetOfAnEarlierReleaseIsEmptied(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startWired(t, 3)
		set := inSyncSet{Book: book{"secret", 1}}
		for _, m := range c.nodes[0].members() {
			set.IDs = append(set.IDs, m.ID)
		}
		text := must.Get(json.Marshal(set))(t)
		must.Succeed(t, c.nodes[0].write(t.Context(), sealedOp(c.nodes[0].aead, inSyncKey, string(text))))
		time.Sleep(2 * signEvery)
		crash(c.nodes[0])
		must.Succeed(t, c.nodes[1].testWrite(t.Context(), 3*time.Second))
	})
}

// The empty disk may only be unmounted, and have led a term that no other disk shows.
func TestAStartBesideAnEmptyDiskTakesTermsThatNoDiskCanHaveUsed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := create(t, 3)
		nodes := start(t, configs...)
		saveTip(t, nodes[0])
		halt(nodes...)
		configs[1].Dir = t.TempDir()
		nodes = start(t, configs...)
		expectTip(t, nodes...)
		if term := nodes[0].etcd.Term(); term < 1<<(drawBits+electionBits) {
			t.Error("it serves in term", term)
		}
	})
}
