package intern

import "testing"

// An authority's update must not wait for a hostile node's ten thousand signatures.
func TestASlowValueHoldsUpNoOther(t *testing.T) {
	var table Table[string]
	slow, _ := table.Get([32]byte{1}, func() (*string, error) {
		return table.Get([32]byte{2}, func() (*string, error) { return new("quick"), nil }) // or it would never return
	})
	if again, _ := table.Get([32]byte{1}, nil); again != slow {
		t.Error("it was not shared")
	}
}
