package intake_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
)

func TestAQuotaHoldsBytesBackAndLosesNone(t *testing.T) {
	t.Parallel()
	const size = 100_000
	ctx := testservice.Context(t)
	var lifted atomic.Bool
	var asked atomic.Int64
	handle := func(tx *wick.Tx) error {
		intake.SetQuota(tx, func(float64) intake.Allowance {
			asked.Add(1)
			if lifted.Load() {
				return intake.Allowance{Chat: 1 << 30, Bulk: true}
			}
			return intake.Allowance{Chat: -1}
		})
		return testservice.Echo(tx)
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: handle})
	session := must.Get(s.Dial(s.Source()))(t)
	testnet.Eventually(t, "the quota is in force", func() bool { return asked.Load() > 0 })

	var streams []*wick.Stream
	for _, class := range []wick.Class{wick.Interactive, wick.Bulk} {
		stream := must.Get(session.OpenStream(ctx, class))(t)
		must.Get(stream.Write(make([]byte, size)))(t)
		streams = append(streams, stream)
	}
	testnet.Eventually(t, "the chat has been offered", func() bool { return session.Status().Streams[0].Sent > 0 })
	time.Sleep(time.Second) // for an acknowledgement that must not come
	for _, st := range session.Status().Streams {
		if st.Saved > 0 {
			t.Errorf("%d bytes of class %d got past the quota", st.Saved, st.Class)
		}
	}
	lifted.Store(true)
	for _, stream := range streams {
		stream.SetReadDeadline(time.Now().Add(testservice.Patience))
		must.Get(io.ReadFull(stream, make([]byte, size)))(t)
	}
}
