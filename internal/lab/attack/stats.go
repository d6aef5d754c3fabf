package attack

import (
	"math"
	"slices"
	"sort"
)

// auc returns the chance that a score of those sought beats one of the others. A tie counts half.
func auc(sought, others []float64) float64 {
	others = slices.Sorted(slices.Values(others))
	wins := 0.0
	for _, s := range sought {
		below := sort.SearchFloat64s(others, s)
		upTo := sort.Search(len(others), func(i int) bool { return others[i] > s })
		wins += float64(below+upTo) / 2
	}
	return wins / float64(len(sought)*len(others))
}

func mean(values []float64) float64 {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))]
}

// A sample is what an attacker saw of one session, as small counts, and the truth about it.
type sample struct {
	features []uint8
	sought   bool
}

// learnAndGuess returns the AUC, on half of the samples, of an attacker who has learnt from the
// other half: it can run sources of its own, and so knows what each case looks like.
func learnAndGuess(samples []sample) float64 {
	half := len(samples) / 2
	if half == 0 {
		return math.NaN()
	}
	var scores [2][]float64
	for i, score := range learn(samples[:half], samples[half:]) {
		sought := count(samples[half+i].sought)
		scores[sought] = append(scores[sought], score)
	}
	return auc(scores[1], scores[0])
}

// learn estimates the log odds that each of the unknown samples is sought, with boosted trees.
func learn(taught, unknown []sample) []float64 {
	const (
		rounds = 60
		depth  = 3
	)
	all := make([]int, len(taught)+len(unknown))
	for i := range all {
		all[i] = i
	}
	b := booster{slices.Concat(taught, unknown), make([]float64, len(all))}
	for range rounds {
		b.grow(all[:len(taught)], all, depth)
	}
	return b.scores[len(taught):]
}

// small clamps a count into a feature.
func small(n int) uint8 { return uint8(min(max(n, 0), math.MaxUint8)) }

// count is 1 for true.
func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

type booster struct {
	samples []sample
	scores  []float64
}

// A slope is the first two derivatives of the log likelihood of some samples.
type slope struct{ first, second float64 }

const (
	learningRate = 0.2
	prior        = 10 // keeps small leaves from fitting noise
	leastGain    = 2  // and so does asking this much of a split
)

func (s slope) plus(t slope) slope { return slope{s.first + t.first, s.second + t.second} }
func (s slope) gain() float64      { return s.first * s.first / (s.second + prior) }

// grow fits one tree to the taught samples, and adds it to the scores of all.
func (b *booster) grow(taught, all []int, depth int) {
	var total slope
	bins := make([][256]slope, len(b.samples[0].features))
	for _, i := range taught {
		p := 1 / (1 + math.Exp(-b.scores[i]))
		s := slope{float64(count(b.samples[i].sought)) - p, p * (1 - p)}
		total = total.plus(s)
		for f, value := range b.samples[i].features {
			bins[f][value] = bins[f][value].plus(s)
		}
	}
	best := total.gain() + leastGain
	feature := -1
	bound := 0
	for f := 0; f < len(bins) && depth > 0; f++ {
		var low slope
		for value, s := range bins[f] {
			low = low.plus(s)
			if gain := low.gain() + (slope{total.first - low.first, total.second - low.second}).gain(); gain > best {
				best = gain
				feature = f
				bound = value
			}
		}
	}
	if feature < 0 {
		for _, i := range all {
			b.scores[i] += learningRate * total.first / (total.second + prior)
		}
		return
	}
	for _, high := range []bool{false, true} {
		other := func(i int) bool { return int(b.samples[i].features[feature]) > bound != high }
		b.grow(slices.DeleteFunc(slices.Clone(taught), other), slices.DeleteFunc(slices.Clone(all), other), depth-1)
	}
}
