package directory

import (
	"runtime"
	"sync"
	"weak"
)

// An interner shares values that a hash determines, for as long as anyone holds
// them. Thousands of sessions in one process so verify an update, and keep a
// View and its keys' tables, once.
type interner[V any] struct {
	mu     sync.Mutex
	values map[hash]weak.Pointer[V]
}

// get builds under the lock, since all who want a value ask at the same moment.
func (in *interner[V]) get(id hash, build func() (*V, error)) (*V, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if v := in.values[id].Value(); v != nil {
		return v, nil
	}
	v, err := build()
	if err != nil {
		return nil, err
	}
	if in.values == nil {
		in.values = make(map[hash]weak.Pointer[V])
	}
	in.values[id] = weak.Make(v)
	runtime.AddCleanup(v, in.forget, id)
	return v, nil
}

func (in *interner[V]) forget(id hash) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.values[id].Value() == nil {
		delete(in.values, id)
	}
}
