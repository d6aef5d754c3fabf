package limits

import (
	"os"
	"strconv"
	"strings"
)

var trial = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Split(os.Getenv("WICK_TRIAL"), ",") {
		k, v, has := strings.Cut(kv, "=")
		m[k] = 1
		if has {
			m[k], _ = strconv.ParseFloat(v, 64)
		}
	}
	return m
}()

// Trial returns a setting that is being tried.
func Trial(name string, usual float64) float64 {
	if v, ok := trial[name]; ok {
		return v
	}
	return usual
}
