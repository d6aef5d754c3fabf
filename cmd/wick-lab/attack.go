package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"example.org/wick/internal/lab/attack"
)

type labAttackCmd struct {
	Names []string `arg:"" optional:"" help:"The attacks to run. The default is all of them."`
	// Ends sooner; by how much was not measured. Off because a short run misses faint leaks. Use it to try a change, and never for a
	// figure. See journal/attacks.md.
	Short bool   `help:"Run the short forms that the tests use."`
	Seed  uint64 `default:"1" help:"Fixes what the simulated attacks draw at random."`
	JSON  string `placeholder:"FILE" help:"Also write the results here."`

	Pacing  string `help:"For the pinging attacks: the pacing of the 24 sources under test, default or constant."`
	Mbit    []int  `help:"For the pinging attacks: the links' speeds down. The default is 2,20,100, side by side."`
	Minutes int    `help:"How long upload, patient and beat go on. The defaults are 1, 60 and 5."`
}

func (c *labAttackCmd) Run(ctx context.Context) error {
	attack.ServeIfAsked()
	attacks, err := attack.Select(c.Names)
	if err != nil {
		return exitError{err, exitBadFile}
	}
	if old, _ := os.ReadFile(c.JSON); len(old) > 0 && json.Unmarshal(old, new([]struct{})) != nil {
		return exitError{fmt.Errorf("%s is not a list of results: choose another name", c.JSON), exitBadFile}
	}
	var results []*attack.Result
	var shortfall error
	for _, a := range attacks {
		result, err := a.In(attack.Town{Pacing: c.Pacing, Mbit: c.Mbit, Minutes: c.Minutes}).Mount(ctx, c.Short, c.Seed)
		if err != nil {
			return labFailed(err)
		}
		result.Print(os.Stdout)
		results = append(results, result)
		if !result.Held() {
			shortfall = errors.New("an attack passed its limit, or a control did not: see the verdicts above")
		}
	}
	if c.JSON != "" {
		text, err := json.MarshalIndent(results, "", "  ")
		if err == nil {
			err = os.WriteFile(c.JSON, append(text, '\n'), 0o644)
		}
		if err != nil {
			return labFailed(err)
		}
	}
	return shortfall
}
