package when

import "sync"

// A Mutex may be held while time passes: across a call to another node, say. It is ready for use when zero.
//
// Virtual time stands still while anything waits for a [sync.Mutex], so its holder would wait for ever.
// It moves on while goroutines wait for this one, which they get in the order of asking.
type Mutex struct {
	made sync.Once
	held chan struct{}
}

func (m *Mutex) token() chan struct{} {
	m.made.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock is [sync.Mutex.Lock].
func (m *Mutex) Lock() { m.token() <- struct{}{} }

// Unlock is [sync.Mutex.Unlock].
func (m *Mutex) Unlock() {
	select {
	case <-m.token():
	default:
		panic("when: unlock of a Mutex that is not locked")
	}
}

// An RWMutex is to [sync.RWMutex] as a [Mutex] is to [sync.Mutex]. A writer that waits keeps new readers out.
type RWMutex struct {
	writers Mutex

	mu      sync.Mutex
	changed sync.Cond
	wanted  bool // by a writer
	readers int
}

// await needs mu.
func (m *RWMutex) await() {
	if m.changed.L == nil {
		m.changed.L = &m.mu
	}
	m.changed.Wait()
}

// Lock is [sync.RWMutex.Lock].
func (m *RWMutex) Lock() {
	m.writers.Lock()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wanted = true
	for m.readers > 0 {
		m.await()
	}
}

// Unlock is [sync.RWMutex.Unlock].
func (m *RWMutex) Unlock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wanted = false
	m.changed.Broadcast()
	m.writers.Unlock()
}

// RLock is [sync.RWMutex.RLock].
func (m *RWMutex) RLock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.wanted {
		m.await()
	}
	m.readers++
}

// RUnlock is [sync.RWMutex.RUnlock].
func (m *RWMutex) RUnlock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.readers--
	if m.wanted && m.readers == 0 {
		m.changed.Broadcast()
	}
}
