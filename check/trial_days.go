package main

// Days pass for the whole world, so that keep_days has something to delete.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	shortKeep  = 3 // days
	censusFile = "census"
	countFile  = "census.json"
)

// A census is of the passers-by whom the desk lists.
type census struct{ Conversations, Entries, Sharp int }

// daysPass has strangers write and leave. All must be there an hour before their time, with only their day, and none an hour after the latest.
// The regular sources keep writing, so the judge holds that theirs stay.
var daysPass = trial{name: "days pass", light: true, keepDays: shortKeep, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	const (
		day    = 24 * hour
		sweeps = 45 * time.Second // two, on a desk that is hurried
	)
	w.order(passFile, "")
	w.invite(visit{Count: 4, Passing: true})
	sleep(ctx, 25*time.Second)
	w.withdraw(passFile)
	sleep(ctx, 10*time.Second)
	before := w.takeCensus(ctx)
	if before.Sharp == 0 {
		return fmt.Errorf("no stranger has written, so the trial shows nothing: %+v", before)
	}
	if err := w.leap(ctx, shortKeep*day-hour); err != nil {
		return err
	}
	w.owe(everything, func() { sleep(ctx, sweeps) })
	early := w.takeCensus(ctx)
	if early.Conversations < before.Conversations || early.Entries < before.Entries {
		w.write(line{Kind: lost, Text: fmt.Sprintf("an hour before their time, %+v are left of %+v", early, before)})
	}
	if early.Sharp > 0 {
		w.write(line{Kind: kept, Text: fmt.Sprintf("after nearly %d days, %d entries have their time of day", shortKeep, early.Sharp)})
	}
	if err := w.leap(ctx, (shortKeep+1)*day+hour); err != nil {
		return err
	}
	var late census
	w.strike(ctx, blow{faultKind: faultKind{name: "kill", do: kill}, targets: []*machine{draw(dice, w.find("intake"))}, until: func() {
		await(ctx, recovery, func() bool {
			late = w.takeCensus(ctx)
			return late.Conversations == 0 || !sleep(ctx, 5*time.Second)
		})
	}})
	if late.Conversations > 0 {
		w.write(line{Kind: kept, Text: fmt.Sprintf("after their time, %+v are left of %+v", late, before)})
	}
	return w.heal(ctx)
}}

// leap stops the world, and starts it again so many seconds after the true time.
func (w *world) leap(ctx context.Context, seconds int64) error {
	w.announce("every machine is down until %v from now", time.Duration(seconds)*time.Second)
	editor := w.find("editor")[0]
	others := without(w.find(""), editor)
	killAll(others)
	for _, m := range w.machines {
		m.turn(clockKnob, seconds)
	}
	w.must(os.Setenv("CHECK_KNOBS", editor.knobs.Name())) // for the operator's commands
	startAll(others)
	return w.heal(ctx)
}

func (w *world) takeCensus(ctx context.Context) (c census) {
	w.withdraw(countFile)
	w.order(censusFile, "")
	if !await(ctx, recovery, func() bool { return w.told(countFile) }) {
		w.write(line{Kind: stuck, Text: fmt.Sprintf("the editors could not list the strangers within %v", recovery)})
		return c
	}
	text, err := os.ReadFile(filepath.Join(w.dir, countFile))
	w.must(err)
	w.must(json.Unmarshal(text, &c))
	w.remark("the desk has %+v", c)
	return c
}

// countPassers answers each order for a census.
func (c *editorCmd) countPassers(ctx context.Context) {
	for c.record.await(ctx, censusFile) {
		os.Remove(filepath.Join(c.Records, censusFile))
		var found census
		ids := c.conversations(ctx, anyDesk)
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			if c.roleOf(id) != passer {
				continue
			}
			var page struct {
				Entries []struct {
					DayOnly bool `json:"day_only"`
				}
			}
			found.Conversations++ // even if it is gone by now
			await(ctx, recovery, func() bool {
				status, text := c.try(ctx, anyDesk, "/api/conversations/"+id, c.token.Load().(string), nil)
				return status == http.StatusNotFound || status == http.StatusOK && json.Unmarshal(text, &page) == nil
			})
			for _, e := range page.Entries {
				found.Entries++
				if !e.DayOnly {
					found.Sharp++
				}
			}
		}
		text, _ := json.Marshal(found)
		path := filepath.Join(c.Records, countFile)
		os.WriteFile(path+".new", text, 0o644)
		os.Rename(path+".new", path)
	}
}
