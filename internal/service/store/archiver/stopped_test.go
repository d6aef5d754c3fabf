package archiver_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
)

// sayingOnly are authorities that always give one answer about the cell's silence, and know nothing else.
type sayingOnly struct{ answer error }

func (s sayingOnly) AwaitQuiet(context.Context) error { return s.answer }
func (sayingOnly) RanOn(time.Time) time.Time          { return time.Time{} }
func (sayingOnly) EndedAt(time.Time) bool             { return false }

func TestAForcedRestoreThatReachesNoAuthorityOutwaitsAStall(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("said to be off: ", stopped), func(t *testing.T) {
			c := newCell(t, 1, twoArchives())
			c.stop()
			began := time.Now()
			order := archiver.Order{Mode: archivelog.Force, Stopped: stopped, Authorities: sayingOnly{archivelog.ErrUnproven}}
			must.Get(c.successor(1, c.archives...).recover(order))(t)
			if took := time.Since(began); took < archivelog.OutwaitStall {
				t.Errorf("the restore ends after %v, when a stalled cell may yet confirm", took)
			}
		})
	}
}
