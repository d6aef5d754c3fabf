package pace

import (
	"math"
	"testing"
)

func TestCheck(t *testing.T) {
	for _, good := range []Rates{Default, {0.1, 1, 2, 3}, {2, 4, 32, 128, 512, 1024}} {
		err := good.Check()
		if err != nil {
			t.Errorf("%v: %v", good, err)
		}
	}
	for name, bad := range map[string]Rates{
		"none for uploads":    {0.1, 2, 12},
		"too many":            {0.1, 2, 12, 13, 14, 15, 16, 17, 18},
		"too fast":            {0.1, 2, 32, 128, 512, 2048},
		"too slow to probe":   {0.01, 2, 12, 40},
		"never quiet":         {3, 4, 12, 40},
		"too slow to talk":    {0.1, 0.5, 12, 40},
		"messages as a flood": {0.1, 2, 100, 200},
		"out of order":        {0.1, 12, 2, 4},
		"too long a step":     {0.1, 2, 12, 640},
		"not a number at all": {0.1, 2, 12, math.NaN()},
	} {
		if bad.Check() == nil {
			t.Errorf("%s: %v was taken", name, bad)
		}
	}
}
