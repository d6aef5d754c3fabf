package attack

import (
	"math"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	ServeIfAsked()
	m.Run()
}

func TestShortForms(t *testing.T) {
	for _, a := range All() {
		t.Run(a.Name, func(t *testing.T) {
			result, err := a.Mount(t.Context(), true, 1)
			if err != nil {
				t.Fatal(err)
			}
			var table strings.Builder
			result.Print(&table)
			t.Log("\n" + table.String())
			if !result.Held() {
				t.Fail()
			}
		})
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		finding Finding
		want    string
	}{
		{Finding{Success: 1}, "reported"},
		{Finding{Success: 0.5}.within(0.6, "it", 0.9), "held"},
		{Finding{Success: 0.7}.within(0.6, "it", 0.9), "BROKEN"},
		{Finding{Success: math.NaN()}.within(0.6, "it", 0.9), "BROKEN"},
		{Finding{Success: 0.5}.within(0.6, "it", 0.6), "CONTROL FAILED"},
	} {
		if got, _ := c.finding.Verdict(); got != c.want {
			t.Errorf("%+v is %s, want %s", c.finding, got, c.want)
		}
	}
}
