package garbage

import (
	"reflect"
	"testing"
	"unsafe"
)

var inTheHeap = make([]byte, 1<<20)

func TestTheProgramsCodeIsFoundWithoutItsHeap(t *testing.T) {
	from, to := mappingOf(reflect.ValueOf(hugeCode).Pointer())
	within := func(address uintptr) bool { return from <= address && address < to }
	if !within(reflect.ValueOf(testing.Short).Pointer()) || within(uintptr(unsafe.Pointer(&inTheHeap[0]))) {
		t.Errorf("it found %x to %x", from, to)
	}
}
