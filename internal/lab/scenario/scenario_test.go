package scenario

import (
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const folder = "../../../scenarios/"

func load(t testing.TB, name string, scale float64, sets ...string) *Scenario {
	t.Helper()
	s, err := Load(folder+name+".toml", scale, sets)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryScenarioReachesOtherProcessesIntact(t *testing.T) {
	files, _ := filepath.Glob(folder + "*.toml")
	if len(files) == 0 {
		t.Fatal("no scenarios")
	}
	for _, file := range files {
		s := load(t, strings.TrimSuffix(filepath.Base(file), ".toml"), 0.01)
		text, _ := json.Marshal(s)
		var copied Scenario
		if err := json.Unmarshal(text, &copied); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(s.Draw(nil), copied.Draw(nil)) {
			t.Errorf("%s: two draws differ", file)
		}
	}
}

func TestErrorsNameTheirLine(t *testing.T) {
	smoke, err := os.ReadFile(folder + "smoke.toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, set, want string }{
		{old: `seed     = 1`, new: `seed = `, want: "f:3: "},
		{old: `seed     = 1`, new: "seed = 1\nseed = 2", want: "f:4: "},
		{old: `gateways `, new: `gatways `, want: "f:10: network.gatways is not a known key"},
		{old: `gateways    = 2`, want: "f:8: network.gateways is missing"},
		{old: `[3, 3, 3]`, new: `[3, 3]`, want: "f:9: network.relays must give"},
		{old: `0.10`, new: `10`, want: "f:16: network.loss must be a number from 0 to 1"},
		{old: `0.10`, new: `nan`, want: "f:16: network.loss must be a number"},
		{old: `"3s"`, new: `3`, want: "f:37: chat.1.gap must be a duration"},
		{old: `p99 = 6,`, new: `p99 = 6, mean = 2,`, want: "f:36: chat.1.burst.mean is not a known key"},
		{old: `p99 = 100000`, new: `p99 = 5`, want: "f:43: upload.0.bytes.p99 must be a number from 30000"},
		{old: `[[upload]]`, new: `[upload]`, want: "f:40: upload must be written [[upload]]"},
		{old: `[[upload]]`, new: `[[uploads]]`, want: "f:40: uploads is not a known key"},
		{old: `"kill"`, new: `"melt"`, want: "f:47: fault.0.do must be one of"},
		{old: `"kill"`, new: `"replay"`, want: "f:45: fault.0.after is missing"},
		{old: `"kill"`, new: "\"kill\"\nloss = 0.5", want: "f:48: fault.0.loss belongs with"},
		{old: `"sessions.failed"`, new: `"sessions.lost"`, want: "f:54: expect.sessions.lost is not a figure"},
		{old: `{ max = 0 }`, new: `{ most = 0 }`, want: "f:53: expect.undelivered limits nothing"},
		{old: `capacity    = 64`, new: `capacity = 1`, want: "f:21: sessions.capacity must be a whole number from"},
		{old: `capacity    = 64`, new: `capacity = 60000`, want: "f:21: sessions.capacity must be a whole number from"},
		{old: `max = 8000`, new: `max = 40001`, want: "f:30: chat.0.bytes.max must be a number from 1 to 40000"},
		{old: `intake      = 1`, new: `intake = 2`, want: "f:12: network.intake must be 1, 3 or 5"},
		{old: `intake      = 1`, new: `intake = 9999`, want: "f:12: network.intake cannot be run"},
		{old: `authorities = 3`, new: `authorities = 99`, want: "f:11: network.authorities cannot be run"},
		{old: `gateways    = 2`, new: `gateways = 9999`, want: "f:10: network.gateways cannot be run"},
		{old: `[3, 3, 3]`, new: `[3, 9999, 3]`, want: "f:9: network.relays cannot be run"},
		{old: `"450ms"`, new: `"45m"`, want: "f:13: network.mix_delay cannot be run"},
		{old: `{ max = 0 }`, new: `{ min = 1, max = 0 }`, want: "f:53: expect.undelivered can never be met"},
		{old: `"kill"`, new: `"slow"`, want: `f:48: fault.0.target must be "intake" or "leader"`},
		{set: "fault.0.do=slow fault.0.target=leader", want: "f:45: fault.0.sync_delay is missing"},
		{set: "fault.0.sync_delay=1s", want: "--set fault.0.sync_delay=1s: fault.0.sync_delay belongs with"},
		{set: "fault.0.target=site", want: `--set fault.0.target=site: fault.0.target = "site" needs sites`},
		{set: "network.sites=3 fault.0.target=site fault.0.do=rollback", want: "--set fault.0.do=rollback: fault.0.do must be"},
		{set: `network.site_round_trips=["1s"]`, want: `--set network.site_round_trips=["1s"]: network.site_round_trips needs sites`},
		{set: `network.sites=3 network.site_round_trips=["1s"]`, want: `--set network.site_round_trips=["1s"]: network.site_round_trips must list 3`},
		{set: `network.sites=2 network.site_round_trips=[30]`, want: `--set network.site_round_trips=[30]: network.site_round_trips must list 1`},
		{set: "network.key_lifetime=1ms", want: "--set network.key_lifetime=1ms: network.key_lifetime cannot be run"},
		{set: "upload.0.bytes.max=1e11", want: "--set upload.0.bytes.max=1e11: upload.0.bytes.max must be a number"},
		{set: "duration=24h chat.0.per_s=1e6", want: "--set chat.0.per_s=1e6: chat.0.per_s makes about"},
		{set: "duration=24h sessions.churn_per_s=1e6", want: "--set sessions.churn_per_s=1e6: sessions.churn_per_s makes about"},
		{set: "sessions.room=16", want: "--set sessions.room=16: sessions.room is not a known key"},
		{set: "session.count=16", want: "--set session.count=16: session is not a known key"},
		{set: "sessions.capacity=many", want: "--set sessions.capacity=many: sessions.capacity must be a whole number"},
		{set: "chat.per_s=1", want: "--set chat.per_s=1: chat has 2 entries"},
		{set: "seed", want: "--set seed: write KEY=VALUE"},
	} {
		text := strings.Replace(string(smoke), c.old, c.new, 1)
		_, err := Parse("f", []byte(text), 1, strings.Fields(c.set))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}

func TestSetThenScale(t *testing.T) {
	s := load(t, "bad-disks", 0.1, "sessions.admit=5000", "duration=10s", "network.relays=[1,2,3]", "chat[1].per_s=7",
		`expect."reply_wait_s.p99".max=4`, "expect.sessions.peak={min=9000}")
	limits := map[string]Limit{}
	for _, limit := range s.Expect {
		limits[limit.Key] = limit
	}
	got := []any{s.Sessions.Count, s.Sessions.Admit, s.Sessions.Capacity, s.Duration, s.Network.Relays, math.Round(100 * s.Chats[1].PerS),
		s.Faults[7].Count, s.Faults[9].Count, *limits["reply_wait_s.p99"].Max, *limits["sessions.peak"].Min}
	want := []any{1000, 500, 64, 10 * time.Second, [3]int{1, 2, 3}, 70.0, 5, 50, 4.0, 900.0}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNewsdayIsAsHardAsItSays(t *testing.T) {
	s := load(t, "newsday", 1)
	plan := s.Draw(nil)
	if got := len(plan.Sessions); got != 40000+1800 {
		t.Errorf("%d sessions", got)
	}
	first := plan.Sessions[0].Open
	last := plan.Sessions[39999].Open
	if first != -90*time.Second || last.Round(time.Second) != -30*time.Second {
		t.Errorf("sessions open from %v to %v", first, last)
	}
	var replies int
	var sizes []int
	for _, m := range plan.Messages {
		if session := plan.Sessions[m.Session]; m.At <= session.Open || m.At >= session.Close {
			t.Fatalf("%+v is outside its session's life", m)
		}
		if m.From == Editor {
			replies++
		} else if !m.Upload {
			sizes = append(sizes, m.Bytes)
		}
	}
	slices.Sort(sizes)
	median := sizes[len(sizes)/2]
	p99 := sizes[len(sizes)*99/100]
	if replies < 68000 || replies > 76000 || median < 140 || median > 160 || p99 < 2200 || p99 > 2800 {
		t.Errorf("%d replies; sources' messages have median %d and p99 %d", replies, median, p99)
	}
	if reflect.DeepEqual(plan.Strikes, load(t, "newsday", 0.01, "seed=2").Draw(nil).Strikes) {
		t.Error("the seed does not choose the targets")
	}
}

func TestFaultsTakeOnlyFreeTargets(t *testing.T) {
	strikes := load(t, "last-relay", 0.01, "fault.5.count=7").Draw(nil).Strikes
	layer := slices.Concat(strikes[0].Nodes, strikes[5].Nodes)
	slices.Sort(layer)
	if len(layer) != 50 || len(slices.Compact(layer)) != 50 {
		t.Errorf("%v, then %v", strikes[0].Nodes, strikes[5].Nodes)
	}
}

func TestRefusedSessionsGetNothing(t *testing.T) {
	s := load(t, "smoke", 1)
	var absent []int
	for i := range 50 {
		absent = append(absent, 2*i)
	}
	plan := s.Draw(&Attendance{Refused: absent})
	for _, i := range absent {
		if session := plan.Sessions[i]; len(session.Messages) > 0 || session.Close != Never || session.Open != s.Draw(nil).Sessions[i].Open {
			t.Errorf("session %d: %+v", i, session)
		}
	}
	seen := map[string]bool{}
	for _, m := range plan.Messages {
		content, _ := io.ReadAll(s.Content(&m))
		if len(content) != m.Bytes || m.Bytes > 8 && seen[string(content[:8])] {
			t.Errorf("%+v has %d bytes, or another's", m, len(content))
		}
		seen[string(content[:min(8, m.Bytes)])] = true
	}
}

func TestLateSessionsGetTheirShareOnceOpen(t *testing.T) {
	const opening = 265 * time.Second // between two faults
	s := load(t, "bad-disks", 0.1)
	never := &Attendance{Late: map[int]time.Duration{}}
	late := &Attendance{Late: map[int]time.Duration{}}
	for i := range s.Sessions.Count / 2 {
		never.Late[i] = Never
		late.Late[i] = opening
	}
	before := s.Draw(never)
	after := s.Draw(late)
	var all, toLate int
	for i, m := range after.Messages {
		if m.At < opening && (m != before.Messages[i] || late.Late[m.Session] > 0) {
			t.Fatalf("%+v came before the late sessions opened; it had been %+v", m, before.Messages[i])
		}
		if m.At >= opening {
			all++
			toLate += int(late.Late[m.Session] / opening)
		}
	}
	if toLate < all/3 || toLate > all*2/3 {
		t.Errorf("half the sessions got %d of %d messages", toLate, all)
	}
	if !reflect.DeepEqual(before.Strikes[:9], after.Strikes[:9]) {
		t.Errorf("the strikes were %v, and became %v", before.Strikes, after.Strikes)
	}
}

func FuzzParse(f *testing.F) {
	smoke, _ := os.ReadFile(folder + "smoke.toml")
	f.Add(smoke, "seed=2")
	f.Add([]byte("[[chat]]\n[chat.burst]\n[expect]\nblocks.spent.max = 1"), "expect.a.b.c=[1]")
	f.Fuzz(func(t *testing.T, text []byte, set string) {
		_, err := Parse("f", text, 1, []string{set})
		if _, ok := errors.AsType[*Error](err); err != nil && !ok {
			t.Errorf("%v does not say where", err)
		}
	})
}
