package scenario

import (
	"math"
	"reflect"
	"testing"
)

func TestOneCellIsOneDistrict(t *testing.T) {
	s := load(t, "newsday", 0.01)
	if districts := s.Districts(); len(districts) != 1 || !reflect.DeepEqual(districts[0], s) {
		t.Errorf("got %d districts, and the first is %+v", len(districts), districts[0])
	}
}

// loadOf sums up plans in the figures that a scenario sets.
func loadOf(plans ...*Plan) map[string]float64 {
	sums := map[string]float64{}
	for _, plan := range plans {
		for _, session := range plan.Sessions {
			sums["sessions"]++
			if session.Close != Never {
				sums["closed"]++
			}
			if len(session.Messages) > 100 {
				sums["messages of busy sessions"] += float64(len(session.Messages))
			}
		}
		for _, m := range plan.Messages {
			sums[m.From+" "+m.Kind()]++
		}
		for _, s := range plan.Strikes {
			sums["struck "+s.Target] += float64(len(s.Nodes))
		}
	}
	return sums
}

func TestDistrictsAddUpToTheWhole(t *testing.T) {
	s := load(t, "nation", 0.1, "upload.0.per_s=500", "chat.0.zipf=1", "fault.3.target=source", "fault.3.count=130")
	var plans []*Plan
	owner := map[int]int{}
	for i, district := range s.Districts() {
		plan := district.Draw(nil)
		plans = append(plans, plan)
		for _, session := range plan.Sessions {
			if _, taken := owner[session.Number]; taken {
				t.Fatalf("two districts have session %d", session.Number)
			}
			owner[session.Number] = i
		}
		for _, m := range plan.Messages {
			if got, known := owner[m.Session]; !known || got != i {
				t.Fatalf("district %d writes to session %d", i, m.Session)
			}
		}
	}
	got := loadOf(plans...)
	for key, want := range loadOf(s.Draw(nil)) {
		if math.Abs(got[key]-want) > 0.05*want {
			t.Errorf("%s: %v in the districts, and %v in the whole", key, got[key], want)
		}
	}
}
