package intake

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestTheLimitFollowsTheMachine(t *testing.T) {
	const gib = 1 << 30
	unreadable := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	if memory := usableMemory(memlimit.Limit(16*gib), unreadable, memlimit.Limit(gib)); memory != gib {
		t.Errorf("with a limit on the control group: %d", memory)
	}
	for _, c := range []struct {
		cores  int
		memory uint64
		want   int
	}{
		{1, 16 * gib, 15_000},
		{4, 16 * gib, 60_000},
		{64, gib, gib / bytesPerSession},
		{64, usableMemory(unreadable), defaultAdmit},
	} {
		if got := carried(c.cores, c.memory); got != c.want {
			t.Errorf("%d cores and %d bytes carry %d", c.cores, c.memory, got)
		}
	}
}

// Under attack, a lone desk with 37,591 sessions took 2,571 MiB.
func TestAStrangerInEverySeatOfALoneNodeFitsItsMachine(t *testing.T) {
	const (
		besides = 2571<<20 - 37_591*bytesPerSession
		cores   = 4
	)
	for _, memory := range []uint64{3 << 29, 2 << 30, 3 << 30, 4 << 30} {
		seats := carried(cores, Config{}.forSessions(memory))
		if taken := uint64(besides + seats*bytesPerSession); taken > memory {
			t.Errorf("its %d seats take %d MiB, of %d", seats, taken>>20, memory>>20)
		}
	}
	if seats := carried(cores, Config{}.forSessions(4<<30)); seats != 60_000 {
		t.Errorf("the guide's machine has %d seats", seats)
	}
}

func TestAReplyCannotBeSetToTakeMoreBlocksThanAreEverHeld(t *testing.T) {
	cfg := Config{Identity: "node.key", Network: "network.toml", Listen: "127.0.0.1:4700", Key: "service.key", Dir: "spool", Capacity: 4096}
	for perReply, sound := range map[int]bool{192: true, 193: false} {
		cfg.BlocksPerReply = perReply
		if err := cfg.check(); (err == nil) != sound {
			t.Errorf("with %d, the check gave %v", perReply, err)
		}
	}
}
