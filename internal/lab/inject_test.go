package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

func strike(do string, at, length time.Duration) scenario.Strike {
	return scenario.Strike{Fault: scenario.Fault{Do: do, At: at, For: length}}
}

// pass sends a packet through a node that holds it for a second, and returns
// how long after its arrival each copy leaves.
func pass(j *injector, at time.Duration, final bool) (leaves []time.Duration) {
	arrived := j.zero.Add(at)
	out := j.out(func(p *node.Packet) { leaves = append(leaves, p.Due.Sub(arrived)) })
	j.in(func(p *node.Packet) {
		p.Due = p.Arrived.Add(time.Second)
		p.Final = final
		out(p)
	})(&node.Packet{Arrived: arrived})
	return leaves
}

func TestInjectorFollowsItsStrikes(t *testing.T) {
	const (
		s  = time.Second
		ms = time.Millisecond
	)
	replay := strike(scenario.Replay, 30*s, 10*s)
	degrade := strike(scenario.Degrade, 50*s, 10*s)
	replay.After = 5 * s
	degrade.LinkDelay = new(300 * ms)
	degrade.Duplicate = new(1.0)
	j := &injector{
		network: scenario.Network{LinkDelay: 20 * ms}, role: scenario.Gateway, zero: time.Now(), meter: new(record.Meter),
		strikes: []scenario.Strike{strike(scenario.Blackhole, 10*s, 10*s), replay, degrade, strike(scenario.Isolate, 70*s, 0)},
	}
	for _, c := range []struct {
		name  string
		at    time.Duration
		final bool
		want  []time.Duration
	}{
		{"one link", 0, false, []time.Duration{1020 * ms}},
		{"and the source's link", 0, true, []time.Duration{1040 * ms}},
		{"held into a blackhole", 9500 * ms, false, nil},
		{"blackhole", 15 * s, false, nil},
		{"undone", 20 * s, false, []time.Duration{1020 * ms}},
		{"replay", 31 * s, false, []time.Duration{1020 * ms, 6020 * ms}},
		{"degrade", 51 * s, false, []time.Duration{1300 * ms, 1300 * ms}},
		{"never undone", time.Hour, false, nil},
	} {
		if got := pass(j, c.at, c.final); !slices.Equal(got, c.want) {
			t.Errorf("%s: left after %v, want %v", c.name, got, c.want)
		}
	}
}

func TestOnlyRelaysAndGatewaysLosePackets(t *testing.T) {
	const packets = 50_000 // the tolerance is seven standard deviations
	for role, want := range map[string]float64{scenario.Relay: 0.9 * 1.02, scenario.Gateway: 0.9 * 1.02, scenario.Intake: 1} {
		j := &injector{network: scenario.Network{Loss: 0.1, Duplicate: 0.02}, role: role, meter: new(record.Meter)}
		copies := 0
		for range packets {
			copies += len(pass(j, 0, false))
		}
		if got := float64(copies) / packets; math.Abs(got-want) > 0.011 {
			t.Errorf("%s: %.3f copies of each packet, want %.3f", role, got, want)
		}
	}
}

func TestFollowJoinsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		zero := time.Now().Add(-25 * s)
		strikes := []scenario.Strike{strike("over", 0, 10*s), strike("begun", 20*s, 10*s), strike("last", 30*s, 0)}
		var got []string
		follow(t.Context(), zero, strikes, nil, func(s *scenario.Strike, on bool) {
			got = append(got, fmt.Sprint(time.Since(zero), " ", s.Do, " ", on))
		})
		if want := []string{"25s begun true", "30s begun false", "30s last true"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func TestPartitionHoldsEverythingUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p partition
		near, far := net.Pipe()
		inside := &cutConn{Conn: near, partition: &p}
		got := make(chan string, 1)
		go func() {
			b, _ := io.ReadAll(io.LimitReader(inside, 5))
			got <- string(b)
		}()
		synctest.Wait() // the Read is waiting when the cut comes

		p.cut.Store(true)
		far.Write([]byte("hello"))
		inside.SetWriteDeadline(time.Now().Add(time.Minute))
		if _, err := inside.Write([]byte("x")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a Write gave %v, want its deadline", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := p.dial(ctx, "tcp", "192.0.2.1:1"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial gave %v, want its deadline", err)
		}
		if len(got) > 0 {
			t.Fatal("bytes came through the partition")
		}
		p.cut.Store(false)
		if s := <-got; s != "hello" {
			t.Errorf("after the healing: %q", s)
		}

		p.cut.Store(true)
		inside.Close()
		far.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the far end saw %v through the partition", err)
		}
		p.cut.Store(false)
		far.SetReadDeadline(time.Time{})
		if _, err := far.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("after the healing the far end saw %v, want the close", err)
		}
	})
}
