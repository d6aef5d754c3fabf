package replica

import (
	"reflect"
	"time"
)

// rushPause is how long upkeep pauses between its steps while the cluster is in a rush. A step of
// compaction stops all writes for 10 ms, or for 50 and more if its pages have left the kernel's cache.
const rushPause = time.Second

// Rushed reports whether some node's commits are queueing, so that work which can wait should.
func (s *Replica) Rushed() bool { return s.rushed.Load() }

// SetRushed is for package store, which judges that. Upkeep slows down in a rush, and never stops.
func (s *Replica) SetRushed(rushed bool) {
	s.rushed.Store(rushed)
	setWord(s.compactPause, s.upkeepPause(compactPause))
}

// upkeepPause returns the pause between two steps of upkeep. When room is short, upkeep cannot wait.
func (s *Replica) upkeepPause(usual time.Duration) time.Duration {
	if s.Rushed() && !s.roomIsShort() {
		return rushPause
	}
	return usual
}

// findCompactPause returns etcd's own copy of that setting, which it reads anew after each step.
func findCompactPause(kv any) (*time.Duration, error) {
	pause := field(kv, "store", "cfg", "CompactionSleepInterval")
	if !pause.IsValid() || pause.Type() != reflect.TypeFor[time.Duration]() {
		return nil, errOtherEtcd
	}
	return (*time.Duration)(pause.Addr().UnsafePointer()), nil
}

// setWord writes what etcd reads under no lock. Go's memory model has a read of one machine word see
// either the old value or the new, and either will do.
//
//go:norace
func setWord(word *time.Duration, value time.Duration) { *word = value }
