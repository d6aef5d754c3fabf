package lab

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/lab/scenario"
)

// Ten sessions open at each call of the roll. What is followed meanwhile must
// be the plan that the checker draws afterwards.
func TestLateSessionsJoinARunningTimetable(t *testing.T) {
	s, err := scenario.Load("../../scenarios/smoke.toml", 1, []string{"chat.0.per_s=100"})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		b := newBoard()
		table := newTimetable(s)
		var followed []scenario.Message
		go func() {
			for m := range firm(t.Context(), table, func(p *scenario.Plan) []scenario.Message { return p.Messages }, messageTime) {
				followed = append(followed, *m)
			}
		}()
		b.post(tally{Refused: []int{99}})
		var r roll
		for session := 0; r.Until != scenario.Never; {
			for ; session < 99 && session < 10*int(1+r.Until/rollEvery); session++ {
				b.post(tally{Opened: []int{session}})
			}
			r = b.callRoll(s)
			table.extend(r)
			synctest.Wait()
		}
		plan := s.Draw(r.Attendance)
		if !slices.Equal(followed, plan.Messages) {
			t.Error("the timetable strayed from the final plan")
		}
		for session := range 99 {
			own := plan.Sessions[session].Messages
			opened := time.Duration(session/10) * rollEvery
			if r.Attendance.Late[session] != opened || len(own) > 0 && own[0].At < opened {
				t.Errorf("session %d opened at %v, and has traffic from %v: %v", session, opened, r.Attendance.Late[session], own)
			}
		}
	})
}
