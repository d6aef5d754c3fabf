package main

import (
	"context"
	"os"

	"example.org/wick/intake"
	"example.org/wick/internal/service/health"
)

type clusterWhole struct{ intakeFile }

// Run excuses the troubles that a restart makes no worse, and may be meant to mend.
func (c *clusterWhole) Run(ctx context.Context) error {
	cfg, err := intake.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	s := &service{cfg: cfg}
	s.cells = append(s.cells, s.own())
	status := s.inspect(ctx, s.own())
	status.keepOnly(health.Verdict.AgainstRestart)
	return status.printAlone(os.Stdout)
}
