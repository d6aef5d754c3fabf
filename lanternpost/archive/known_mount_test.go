package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestARequestToADeadMountIsGivenUp(t *testing.T) {
	if known.Bug(t, "3501", "waits for the mount") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		a := Guard(markedFolder(t, mark{Address: ours.String()}), ours, intake.Config{Dir: dir})
		must.Succeed(t, errors.Join(Check(t.Context(), a), saveKnown(t.Context(), a, dir)))
		began := time.Now()
		back := began.Add(time.Hour)
		defer func(was func(string) string) { mountPoint = was }(mountPoint)
		mountPoint = func(path string) string {
			time.Sleep(time.Until(back))
			return path
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		a.Logs()[0].Put(ctx, "log/0/a", nil)
		if took := time.Since(began); took > time.Minute {
			t.Errorf("a put with 10 s to spend waits for the mount for %v", took)
		}
		time.Sleep(time.Until(back) + time.Second)
	})
}
