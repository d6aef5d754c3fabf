package record

import "testing"

func TestOnlyAHostsOwnProcessorsAreCounted(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu1 10 1 5 70 4 0 2 8 0 0\ncpu10 100 0 0 0 0 0 0 0 0 0\ncpu11 0 0 0 99 0 0 0 1 0 0\nintr 5\n"
	want := Processors{All: 200, Idle: 173, Stolen: 9}
	if got := timeOf([]int{1, 11}, stat); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
