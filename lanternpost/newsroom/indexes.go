package newsroom

import (
	"sync"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
)

const (
	// maxIndexed marks take 4 MiB, which is four of the longest conversations. An index counts as indexCost marks more than it has.
	maxIndexed = 1 << 20
	indexCost  = 32
)

// markIndexes are those of the conversations that editors have lately written to. It is only a cache, so when full it is emptied.
type markIndexes struct {
	mu    sync.Mutex
	byBox map[wick.SessionID]conversation.MarkIndex
	marks int
}

// Of implements [conversation.MarkIndexes].
func (m *markIndexes) Of(box wick.SessionID) conversation.MarkIndex {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byBox[box]
}

// keep replaces a box's index. One that is empty only removes it.
func (m *markIndexes) keep(box wick.SessionID, index conversation.MarkIndex) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.marks -= m.byBox[box].Len()
	delete(m.byBox, box)
	if index.Len() == 0 {
		return
	}
	if m.byBox == nil || m.marks+len(m.byBox)*indexCost >= maxIndexed {
		m.byBox = map[wick.SessionID]conversation.MarkIndex{}
		m.marks = 0
	}
	m.byBox[box] = index
	m.marks += index.Len()
}
