// Package intern shares values that a hash determines, for as long as anyone holds them.
// Thousands of sessions in one process so verify an update, and keep a view and its keys' tables, once.
package intern

import (
	"runtime"
	"sync"
	"weak"
)

// A Table holds values of one type. The zero Table is empty.
type Table[V any] struct {
	building [256]sync.Mutex // by the first byte of the hash

	mu     sync.Mutex
	values map[[32]byte]weak.Pointer[V]
}

// Get builds a value only once, though all who want it ask at the same moment. One that is slow
// to build, such as a hostile peer's, holds up few others.
func (in *Table[V]) Get(id [32]byte, build func() (*V, error)) (*V, error) {
	in.building[id[0]].Lock()
	defer in.building[id[0]].Unlock()
	in.mu.Lock()
	v := in.values[id].Value()
	in.mu.Unlock()
	if v != nil {
		return v, nil
	}
	v, err := build()
	if err != nil {
		return nil, err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.values == nil {
		in.values = make(map[[32]byte]weak.Pointer[V])
	}
	in.values[id] = weak.Make(v)
	runtime.AddCleanup(v, in.forget, id)
	return v, nil
}

func (in *Table[V]) forget(id [32]byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.values[id].Value() == nil {
		delete(in.values, id)
	}
}
