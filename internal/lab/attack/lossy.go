package attack

import (
	"cmp"
	"context"
	"fmt"
	"math"
)

var lossyAttack = Attack{
	Name: "lossy", Title: "the service finds the sources of a gateway that loses a little more than the others",
	Stage: "the real source on a virtual clock, with forged replies, over a model of newsday's network", Run: runLossy,
}

// A lossSurvey is what a service that fires every block that it can get has found of one session. It
// is told which replies arrive, as acknowledgements could tell it.
type lossSurvey struct {
	all       float64    // the share lost
	byParity  [2]float64 // of the even blocks, and the odd
	byGateway [2]float64 // which only a control can know
}

func (w *world) surveyLoss(seconds float64) (s lossSurvey) {
	w.startLying(1.0 / 7) // fourteen blocks a second
	w.runUntil(w.now() + seconds)
	var all []float64
	var byParity, byGateway [2][]float64
	for number, r := range w.mint.fates {
		if !r.spent {
			continue
		}
		lost := float64(count(!r.delivered))
		gateway := w.OwnIndex(w.Mint.Specs[number].Path[gatewayTier].Ref)
		all = append(all, lost)
		byParity[number%2] = append(byParity[number%2], lost)
		byGateway[gateway] = append(byGateway[gateway], lost)
	}
	return lossSurvey{mean(all), [2]float64{mean(byParity[0]), mean(byParity[1])}, [2]float64{mean(byGateway[0]), mean(byGateway[1])}}
}

func runLossy(ctx context.Context, s Setting) (findings []Finding, err error) {
	// survey gives every other source one gateway with this loss, and returns how to rate a score.
	survey := func(loss, seconds float64) func(score func(lossSurvey) float64) float64 {
		surveys, e := crowd(ctx, s.Seed, s.size(300, 600), terms{}, func(i int, w *world) lossSurvey {
			if i%2 == 0 {
				w.gateways[w.Rand.IntN(2)].extraLoss = (loss - hopLoss) / (1 - hopLoss)
			}
			return w.surveyLoss(seconds)
		})
		err = cmp.Or(err, e)
		return func(score func(lossSurvey) float64) float64 {
			var scores [2][]float64
			for i, found := range surveys {
				scores[i%2] = append(scores[i%2], score(found))
			}
			return auc(scores[0], scores[1])
		}
	}
	cases := []struct{ loss, seconds float64 }{{0.2, 120}, {0.12, 600}, {0.15, 120}, {0.15, 600}, {0.11, 3600}}
	for i, c := range cases[:s.size(1, len(cases))] {
		rate := survey(c.loss, c.seconds)
		what := fmt.Sprintf("%.0f%% against 10%%, %v: ", 100*c.loss, duration(c.seconds))
		if i == 0 {
			apart := rate(func(s lossSurvey) float64 { return math.Abs(s.byParity[0] - s.byParity[1]) })
			known := rate(func(s lossSurvey) float64 { return math.Abs(s.byGateway[0] - s.byGateway[1]) })
			f := Finding{What: what + "by comparing even blocks with odd", Unit: "AUC", Chance: 0.5, Success: apart}
			findings = append(findings, f.within(watchAUC, "a secret order of gateways", known))
		}
		findings = append(findings,
			Finding{What: what + "by the loss of all", Unit: "AUC", Chance: 0.5, Success: rate(func(s lossSurvey) float64 { return s.all })},
			Finding{What: what + "if the order were known", Unit: "AUC", Chance: 0.5, Success: rate(func(s lossSurvey) float64 { return max(s.byGateway[0], s.byGateway[1]) })},
		)
	}
	return findings, err
}
