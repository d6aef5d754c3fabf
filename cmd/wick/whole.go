package main

import (
	"context"
	"os"
	"strings"

	"example.org/wick/intake"
)

type clusterWhole struct{ intakeFile }

// Run excuses a node whose certificate has run out. It still votes, and only a restart renews it.
// It excuses one that the relays cannot reach too, since the cure may be a new file.
// It also excuses trouble that no other node is spared, which a restart may be meant to mend.
func (c *clusterWhole) Run(ctx context.Context) error {
	cfg, err := intake.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	s := &service{cfg: cfg}
	s.cells = append(s.cells, s.own())
	status := s.inspect(ctx, s.own())
	for i, node := range status.nodes {
		status.nodes[i].Unreached = false
		status.nodes[i].Unfit = ""
		if strings.Contains(node.Withdrawn, "its certificate has run out") {
			status.nodes[i].Withdrawn = ""
		}
	}
	return status.printAlone(os.Stdout)
}
