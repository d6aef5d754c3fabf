package sealing

// A Flaw is something wrong with an entry's place in a conversation.
type Flaw uint8

// The flaws.
const (
	InOrder  Flaw = iota
	Missing       // something that its writer had before it is not here
	Moved         // it came before something that it follows
	Repeated      // it has come before
)

// String returns the flaw's name in the API, which is empty for InOrder.
func (f Flaw) String() string {
	return [...]string{"", "missing", "moved", "repeated"}[min(f, Repeated)]
}

// Placed is what [Arrange] needs of an entry. One that has no signer has no Name either, but for a deleted document,
// whose name is [NameOf] the anchor, its kind and its ID.
type Placed struct {
	Name    Name
	Parents []Name
	// Document says that it travelled apart, and so may have overtaken its parents.
	Document bool
}

// Arrange takes a conversation's entries in the desk's order. It returns their indexes in the order in which to show them,
// and the flaw of each, by index. An entry that came before a parent is shown after it. A cycle keeps the desk's order, at the end.
func Arrange(entries []Placed) (order []int, flaws []Flaw) {
	flaws = make([]Flaw, len(entries))
	index := make(map[Name]int, len(entries))
	for i, e := range entries {
		_, had := index[e.Name]
		if had {
			flaws[i] = Repeated
		} else if e.Name != (Name{}) {
			index[e.Name] = i
		}
	}
	order = make([]int, 0, len(entries))
	awaited := make([]int, len(entries)) // how many of its parents are still to be shown
	children := map[int][]int{}          // that wait for an entry
	for i, e := range entries {
		for _, name := range e.Parents {
			parent, found := index[name]
			switch {
			case flaws[i] == Repeated:
			case !found:
				flaws[i] = Missing
			case parent >= i || awaited[parent] > 0:
				awaited[i]++
				children[parent] = append(children[parent], i)
			}
			if found && parent >= i && !e.Document && flaws[i] == InOrder {
				flaws[i] = Moved
			}
		}
		if awaited[i] == 0 {
			order = release(order, i, awaited, children)
		}
	}
	for i := range entries {
		if awaited[i] > 0 {
			order = append(order, i)
		}
	}
	return order, flaws
}

// release adds an entry to the order, and then all that have waited only for it.
func release(order []int, first int, awaited []int, children map[int][]int) []int {
	next := len(order)
	order = append(order, first)
	for ; next < len(order); next++ {
		for _, child := range children[order[next]] {
			awaited[child]--
			if awaited[child] == 0 {
				order = append(order, child)
			}
		}
	}
	return order
}
