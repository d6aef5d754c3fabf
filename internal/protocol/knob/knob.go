package knob

import (
	"os"
	"strconv"
	"strings"
)

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Split(os.Getenv("T"), ",") {
		k, v, ok := strings.Cut(kv, "=")
		m[k] = 1
		if ok {
			m[k], _ = strconv.ParseFloat(v, 64)
		}
	}
	return m
}()

func Get(name string, usual float64) float64 {
	if v, ok := knobs[name]; ok {
		return v
	}
	return usual
}
