package scenario

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestAPlanThatIsDrawnPartOfTheWayBeginsLikeTheWhole(t *testing.T) {
	s := load(t, "newsday", 0.05)
	a := &Attendance{Late: map[int]time.Duration{3: Never, 4: 10 * time.Second}}
	whole := s.Draw(a)
	for _, until := range []time.Duration{time.Second, 51 * time.Second, 133 * time.Second} {
		begun := func(p *Plan) (part Plan) {
			part.Messages = slices.DeleteFunc(slices.Clone(p.Messages), func(m Message) bool { return m.At >= until })
			for _, strike := range p.Strikes {
				if strike.At < until {
					part.Strikes = append(part.Strikes, strike)
				}
			}
			for _, session := range p.Sessions {
				if session.Open < until {
					part.Sessions = append(part.Sessions, Session{Number: session.Number, Open: session.Open, Close: min(session.Close, until)})
				}
			}
			return part
		}
		part := s.DrawUntil(a, until)
		if !reflect.DeepEqual(begun(part), begun(whole)) || len(part.Messages) >= len(whole.Messages) {
			t.Errorf("until %v, a plan of %d messages differs from the whole, of %d", until, len(part.Messages), len(whole.Messages))
		}
	}
}

func BenchmarkDrawUntil(b *testing.B) {
	s := load(b, "newsday", 1)
	for _, until := range []time.Duration{20 * time.Second, s.Duration} {
		b.Run(fmt.Sprint(until), func(b *testing.B) {
			for b.Loop() {
				s.DrawUntil(nil, until)
			}
		})
	}
}
