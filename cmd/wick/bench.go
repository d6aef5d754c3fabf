package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime"

	"example.org/wick/internal/lab/bench"
)

type labBenchCmd struct{}

func (labBenchCmd) Run(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(1)
	result, err := bench.Run(ctx, program)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
