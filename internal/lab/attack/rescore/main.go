// Rescore scores the echoes of upload trials a hundred times, each with fresh noise.
package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
)

type S struct {
	Home            int
	From, To, Speed float64
	Packets         int
}

func med(x []float64) float64 { slices.Sort(x); return x[len(x)/2] }
func main() {
	for _, f := range os.Args[1:] {
		var d struct {
			Sources []S
			Echoes  [][][2]float64
		}
		b, _ := os.ReadFile(f)
		if json.Unmarshal(b, &d) != nil {
			continue
		}
		var sig, sp, du []float64
		for _, s := range d.Sources[:24] {
			var n, m [2]float64
			for _, e := range d.Echoes[s.Home] {
				if e[1] > 30 {
					continue
				}
				k := 0
				if e[0] > s.From && e[0] < s.To {
					k = 1
				}
				n[k]++
				m[k] += e[1]
			}
			sig = append(sig, 1000*(m[1]/n[1]-m[0]/n[0]))
			sp = append(sp, s.Speed)
			du = append(du, s.To-s.From)
		}
		fmt.Printf("%-12s %5.1f KiB/s %4.0fs signal %4.0f", filepath.Base(f), med(sp), med(du), med(sig))
		const R = 100
		for _, stat := range []string{"mean", "floor", "start", "mean+", "floor+"} {
			var rank, named [2]float64
			for range R {
				type P struct {
					at, sum, base []float64
					v             float64
				}
				ps := make([]P, 200)
				for h, es := range d.Echoes {
					took := make([]float64, len(es))
					full := map[int]bool{}
					for i, e := range es {
						took[i] = min(e[1]+3*rand.ExpFloat64(), 50)
						if took[i] > 30 {
							full[int(e[0]-.5)] = true
							full[int(e[0]+.5)] = true
						}
					}
					p := P{sum: []float64{0}, base: []float64{0}}
					sq := 0.0
					for i, e := range es {
						if full[int(e[0])] {
							continue
						}
						x := took[i]
						y := e[1] + 3
						if stat[0] == 'f' {
							x = -math.Exp(-x / 0.3)
							y = -math.Exp(-e[1]/0.3) / 11
						}
						p.base = append(p.base, p.base[len(p.base)-1]+y)
						p.at = append(p.at, e[0])
						p.sum = append(p.sum, p.sum[len(p.sum)-1]+x)
						sq += x * x
					}
					n := float64(len(p.at))
					p.v = sq/n - math.Pow(p.sum[len(p.at)]/n, 2)
					ps[h] = p
				}
				for i, s := range d.Sources[:32] {
					sc := make([]float64, 200)
					from, to := s.From, s.To
					if stat == "start" {
						from -= 2
						to = from + 6
					}
					for h, p := range ps {
						a, b := sort.SearchFloat64s(p.at, from), sort.SearchFloat64s(p.at, to)
						n1 := float64(b - a)
						n0 := float64(len(p.at)) - n1
						if n1 == 0 || n0 == 0 {
							continue
						}
						s1 := p.sum[b] - p.sum[a]
						sc[h] = (s1/n1 - (p.sum[len(p.at)]-s1)/n0) / math.Sqrt(p.v*(1/n0+1/n1))
						if stat[len(stat)-1] == '+' {
							sc[h] = (s1/n1 - (p.base[len(p.at)]-p.base[b]+p.base[a])/n0) / math.Sqrt(p.v/n1)
						}
					}
					r := 0.0
					for h, x := range sc {
						if h != s.Home {
							if x < sc[s.Home] {
								r++
							} else if x == sc[s.Home] {
								r += .5
							}
						}
					}
					rank[i/24] += r / 199
					if r == 199 {
						named[i/24]++
					}
				}
			}
			fmt.Printf(" | %s %.2f, %.3f", stat, named[0]/R, rank[0]/R/24)
		}
		fmt.Println()
	}
}
