package main

import (
	"strings"
	"testing"

	"example.org/wick/internal/service/store/replica"
)

func TestStatusOffersAWayBackOnlyIfEveryCellHasOne(t *testing.T) {
	t.Parallel()
	cell := func(level, knows int) cellStatus {
		node := replica.NodeStatus{Up: true}
		node.Level = level
		node.NewestLevel = knows
		return cellStatus{nodes: []replica.NodeStatus{node}}
	}
	for _, c := range []struct {
		other, own cellStatus
		want       string
	}{
		{cell(3, 3), cell(3, 4), "or go back"},
		{cell(3, 4), cell(3, 4), "can still go back"},
		{cell(3, 3), cell(4, 4), "cannot go back"},
		{cell(3, 4), cell(4, 4), "cannot go back"},
	} {
		var said strings.Builder
		u := upgradeOf([]cellStatus{c.other, c.own})
		u.print(&said)
		if !strings.Contains(said.String(), c.want) {
			t.Errorf("for %+v it says %q", u, said.String())
		}
	}
}
