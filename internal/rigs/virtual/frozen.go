package virtual

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"
)

// lookEvery is in real time.
const lookEvery = 2 * time.Second

var (
	// holdsTheClock matches the heading of a goroutine that is in the bubble, and not in a wait that synctest can see.
	holdsTheClock = regexp.MustCompile(`^goroutine \d+ \[[^(\]]*synctest bubble`)
	// stuck matches one of those that only another goroutine, or the world outside, can move.
	stuck = regexp.MustCompile(`^goroutine \d+ \[(sync\.|semacquire|chan |select|IO wait)`)
)

// watchForFreezing runs outside the bubble. It ends the process if the clock cannot move and nothing can run.
// It judges by the goroutines' states, so a slow machine or disk never sets it off.
func watchForFreezing() {
	var before []string
	buffer := make([]byte, 16<<20)
	for range time.Tick(lookEvery) {
		all := string(buffer[:runtime.Stack(buffer, true)])
		frozen := frozenBy(all)
		if len(frozen) > 0 && slices.Equal(frozen, before) {
			fmt.Fprintf(os.Stderr, "virtual time is frozen by:\n\n%s\n\nall goroutines:\n\n%s", strings.Join(frozen, "\n\n"), all)
			os.Exit(2)
		}
		before = frozen
	}
}

// frozenBy returns the goroutines that hold the clock, if all of them are stuck.
func frozenBy(stacks string) (holders []string) {
	for goroutine := range strings.SplitSeq(stacks, "\n\n") {
		if !holdsTheClock.MatchString(goroutine) {
			continue
		}
		if !stuck.MatchString(goroutine) {
			return nil
		}
		holders = append(holders, goroutine)
	}
	return holders
}
