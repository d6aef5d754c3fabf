package main

// Green means safe: whatever says that all is well must be right.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"time"
)

// falseGreens leaves a desk running that cannot do its work, in one way after another, and asks how things are.
var falseGreens = trial{name: "false greens", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	const noticing = 30 * time.Second
	desks := w.find("intake")
	asked := desks[0] // whose file the commands are given
	others := desks[1:]
	backup := filepath.Join(w.scratch, "backup")
	lie := func(format string, args ...any) { w.write(line{Kind: untrue, Text: fmt.Sprintf(format, args...)}) }
	sleep(ctx, 10*time.Second)
	for _, b := range []blow{
		{faultKind: draw(dice, []faultKind{{name: "kill", do: kill}, {name: "pause", do: pause}}), targets: others},
		{faultKind: faultKind{name: "cut from the other nodes", do: cut(true, true)}, targets: desks[:1], others: others},
		{faultKind: faultKind{name: "cut from the first layer", do: cut(true, true)}, targets: desks, others: w.find("relay1")},
	} {
		b.until = func() {
			sleep(ctx, noticing)
			if w.health(ctx, asked) == "" {
				lie("after %v of %q on %v, /healthz of %s finds all well", noticing, b.name, names(b.targets), asked.name)
			}
			if len(b.targets) < len(desks) && w.mark.serving() == nil {
				lie("after %v of %q on %v, `wick cluster status` succeeds", noticing, b.name, names(b.targets))
			}
			if slices.Equal(b.targets, others) && command(w.mark.Wick, "cluster", "backup", asked.file(), backup) == nil {
				lie("with only one node of three, `wick cluster backup` succeeds")
			}
		}
		w.strike(ctx, b)
		if err := w.heal(ctx); err != nil {
			return err
		}
	}
	// One broken link leaves a majority, so every editor's request is owed an answer.
	w.owe(everything, func() {
		w.strike(ctx, blow{faultKind: faultKind{name: "cut", do: cut(true, true)}, targets: others[:1], others: others[1:], lasts: stallLimit + 10*time.Second})
	})
	return w.heal(ctx)
}}

// health returns what a desk's /healthz says, or nothing if it finds all well.
func (w *world) health(ctx context.Context, m *machine) string {
	monitor := editorCmd{Plan: w.mark.Plan}
	w.must(monitor.connect())
	status, text := monitor.try(ctx, above(m.address(), deskPort), "/healthz", "", nil)
	if status == http.StatusOK {
		return ""
	}
	return fmt.Sprintf("%s: %d %s", m.name, status, text)
}
