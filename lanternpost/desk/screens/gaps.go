package screens

// Gaps says what a list or a search has skipped, and why. The zero value has skipped nothing.
// Pages and the API tell of gaps only through its methods, so that they agree.
type Gaps struct {
	// Silent are the cells whose conversations are all left out.
	Silent Silence
	// Incomplete says that some conversations have yet to be listed, or could not be read.
	Incomplete bool
	// Closed and Lost count the conversations in which a search has passed over entries: those that
	// the editor has no key to, and those whose records are missing.
	Closed, Lost int `json:",omitempty"`
}

// Whole reports that nothing was skipped.
func (g Gaps) Whole() bool { return len(g.Silent) == 0 && !g.InAnsweringCells() }

// InAnsweringCells reports that something was skipped beside the silent cells.
func (g Gaps) InAnsweringCells() bool { return g.Incomplete || g.Closed > 0 || g.Lost > 0 }

// Sentences words each gap, for a desk's reader or a program's.
func (g Gaps) Sentences(program bool) (sentences []string) {
	if len(g.Silent) > 0 {
		sentences = append(sentences, "No answer from "+g.Silent.Names()+". For now, the conversations there are missing from this list and its counts.")
	}
	if g.Incomplete {
		cause := "the desk has just started, is cut off from the mix network, could not read them"
		if program {
			cause = "this program has yet to fetch them"
		}
		sentences = append(sentences, "This list may lack some conversations: "+cause+", or they have moved since the search began. Try again in a minute; if this goes on, tell your operator.")
	}
	if g.Closed > 0 {
		sentences = append(sentences, "In "+Count(g.Closed, "conversation")+", this search could not look at entries that are sealed to a key that you do not have.")
	}
	if g.Lost > 0 {
		sentences = append(sentences, "In "+Count(g.Lost, "conversation")+", this search could not look at entries that the newsroom has lost. Your operator may be able to restore them.")
	}
	return sentences
}

// addTo gives an answer of the API its fields for gaps.
func (g Gaps) addTo(answer map[string]any, program bool) map[string]any {
	answer["incomplete"] = g.InAnsweringCells()
	if !g.Whole() {
		answer["gaps"] = g.Sentences(program)
	}
	return naming(g.Silent, answer)
}
