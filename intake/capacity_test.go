package intake

import (
	"testing"
	"testing/fstest"
)

func TestTheLimitFollowsTheMachine(t *testing.T) {
	const gib = 1 << 30
	root := fstest.MapFS{
		"proc/meminfo":                          {Data: []byte("MemTotal:       16777216 kB\nMemFree: 1 kB\n")},
		"proc/self/cgroup":                      {Data: []byte("0::/system.slice/wick.service\n")},
		"sys/fs/cgroup/system.slice/memory.max": {Data: []byte("max\n")},
	}
	if memory := usableMemory(root); memory != 16*gib {
		t.Errorf("with no limit: %d", memory)
	}
	root["sys/fs/cgroup/system.slice/memory.max"].Data = []byte("1073741824\n")
	if memory := usableMemory(root); memory != gib {
		t.Errorf("with a limit on the parent group: %d", memory)
	}
	for _, c := range []struct {
		cores  int
		memory int64
		want   int
	}{
		{1, 16 * gib, 15_000},
		{4, 16 * gib, 60_000},
		{64, gib, gib / bytesPerSession},
		{64, usableMemory(fstest.MapFS{}), defaultAdmit},
	} {
		if got := carried(c.cores, c.memory); got != c.want {
			t.Errorf("%d cores and %d bytes carry %d", c.cores, c.memory, got)
		}
	}
}
