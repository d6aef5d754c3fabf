package desk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/remind"
)

func TestHealthSaysWhatIsWrongAndReadinessStays(t *testing.T) {
	virtual.Test(t, testHealthSaysWhatIsWrongAndReadinessStays)
}

func testHealthSaysWhatIsWrongAndReadinessStays(t *testing.T) {
	o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Intake: intake.Config{SpoolMiB: 1}}), t: t}
	o.clock.Store(time.Now().UnixNano())
	d := New(o.Rooms[0], Config{Key: Key{1}})
	o.setClock(d)
	server := virtual.NewServer(d)
	t.Cleanup(server.Close)
	o.urls = [2]string{server.URL, server.URL}
	c := o.stranger()

	testnet.Eventually(t, "good health", func() bool {
		status, _ := c.do("GET", "/healthz", nil)
		return status == 200
	})
	c.want(200, "GET", "/healthz", nil, "last heard")
	for i := range 48 {
		must.Succeed(t, d.node.Swap(t.Context(), intake.Entry{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 64<<10)}))
	}
	testnet.Eventually(t, "the trouble to show", func() bool { return strings.Contains(fmt.Sprint(d.node.Troubles()), "sources can add nothing") })
	c.want(503, "GET", "/healthz", nil, "sources can add nothing")
	c.want(200, "GET", "/readyz", nil, "ok")
	o.editor("ada", true) // who can still come in
}

func TestHealthAndRemindersWarnBeforeTheKeyListEnds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		c := openCells(t, 1, 1)
		ends := c.seal(false, map[uint16][]string{0: {"ada"}}).Trust.List.Expires
		d := c.all[0]
		monitor := c.stranger()
		channel := &countingChannel{}
		d.cfg.Reminders.Schedule = must.Get(remind.ParseSchedule([]string{"08:00"}, ""))(t)
		for _, step := range []struct {
			left   time.Duration
			status int
			words  string
		}{{9 * day, 200, ""}, {6 * day, 503, "key list ends on " + ends.Format("2 Jan 2006")}, {-2 * day, 503, "key list ended on"}} {
			c.clock.Store(d.cfg.Reminders.Schedule.Latest(ends.Add(day - step.left)).UnixNano())
			testnet.Eventually(t, "the health to be as the list is", func() bool {
				status, text := monitor.do("GET", "/healthz", nil)
				return status == step.status && strings.Contains(text, step.words)
			})
			monitor.want(200, "GET", "/readyz", nil, "ok")
			sent := channel.sent.Load()
			testnet.Eventually(t, "a reminder", func() bool {
				d.remind(t.Context(), channel)
				return channel.sent.Load() > sent
			})
			if got := channel.latest.Load().Warning; !strings.Contains(got, step.words) || step.words == "" && got != "" {
				t.Errorf("with %v left, the reminder warns %q", step.left, got)
			}
		}
	})
}
