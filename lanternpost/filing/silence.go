package filing

import (
	"fmt"
	"strings"

	"example.org/wick"
)

// Silence lists cells that did not answer, in order. As an error it means that they were needed.
type Silence []wick.Cell

func (s Silence) Error() string { return s.Names() + " did not answer" }

// Names returns "cell 1", or "cells 1, 4 and 7".
func (s Silence) Names() string {
	var numbers []string
	for _, cell := range s {
		numbers = append(numbers, fmt.Sprint(cell))
	}
	last := len(numbers) - 1
	if last < 1 {
		return "cell " + strings.Join(numbers, "")
	}
	return "cells " + strings.Join(numbers[:last], ", ") + " and " + numbers[last]
}
