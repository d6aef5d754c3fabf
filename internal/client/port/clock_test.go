package port

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/network/mixnet"
)

// An uplink is what all of a source's links share.
type uplink struct {
	kbit int // zero for no limit
	// roundTrip, if set, is the way to each gateway and back, over which the sender paces as BBR does at its start.
	roundTrip time.Duration

	mu      sync.Mutex
	bytes   [25]int               // by the part of the slot in which they left
	packets map[time.Duration]int // by when in the slot a gateway had them whole
}

func phase() time.Duration { return time.Duration(time.Now().UnixNano()) % mixnet.PadInterval }

func (u *uplink) notePacket() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.packets == nil {
		u.packets = map[time.Duration]int{}
	}
	u.packets[phase()]++
}

// An upstream is one link on an uplink.
type upstream struct {
	net.Conn
	*uplink
}

func (u upstream) Write(p []byte) (int, error) {
	u.mu.Lock()
	u.bytes[int(phase())*len(u.bytes)/int(mixnet.PadInterval)] += len(p)
	u.mu.Unlock()
	if u.kbit > 0 && len(p) > mixnet.PacketFrameSize { // TLS holds a lock in the handshake, and time would stop
		time.Sleep(time.Duration(8*len(p)) * time.Millisecond / time.Duration(u.kbit))
	}
	return u.Conn.Write(p)
}

// A pinger would find a part of the slot that is busier than the rest. A watcher and a service together
// would find a packet that is whole earlier or later than the rest.
func TestAPaddedSourceHasNoBeatAndYetKeepsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t, 0, 1, 2)
		w.saved.Padded = true
		w.arrive(t, w.network.Gateways[:sampleSize])
		const slots = 400
		time.Sleep(slots * mixnet.PadInterval)
		w.client.Close()
		u := &w.uplink
		u.mu.Lock()
		defer u.mu.Unlock()
		if even := slots * mixnet.PacketFrameSize / len(u.bytes); slices.Max(u.bytes[:]) > 2*even {
			t.Errorf("the parts of the slot had %v bytes, and an even share is %d", u.bytes, even)
		}
		if len(u.packets) != 1 || u.packets[phase()] < slots-5 {
			t.Errorf("packets were whole at these times in the slot: %v", u.packets)
		}
	})
}
