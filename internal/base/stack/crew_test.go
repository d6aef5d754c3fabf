package stack

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// synctest fails a test that leaves a goroutine behind.
func TestACrewRunsAllItsWorkSideBySideAndLeavesNobodyBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var crew Crew
		for round := range 3 {
			var begun atomic.Int32
			finish := make(chan struct{})
			for range 2 * maxIdle {
				crew.Go(func() {
					begun.Add(1)
					<-finish
				})
			}
			synctest.Wait()
			if begun.Load() != 2*maxIdle {
				t.Errorf("only %d have begun", begun.Load())
			}
			close(finish)
			synctest.Wait()
			if round == 1 {
				crew.Dismiss()
			}
		}
	})
}
