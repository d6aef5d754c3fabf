// Package readers is the rule for who may read a conversation. A desk applies it to accounts. Sources, editors'
// programs and the safe apply it to keys.
//
// It promises that doubt admits nobody: a team that has ended or is unknown has no members, and an empty list names no one.
package readers

import "slices"

// AllEditors is the team of the whole newsroom.
const AllEditors uint16 = 0

// Readers are those who may read one conversation. The zero value admits nobody.
type Readers[Editor comparable] struct {
	// Teams are those that have the conversation. A reader is a member of one.
	Teams []uint16
	// EveryMember says that it is not restricted. Otherwise a reader is also among the Named.
	EveryMember bool
	Named       []Editor
}

// Admits reports whether an editor, who is now a member of some teams, may read.
func (r Readers[Editor]) Admits(editor Editor, memberOf []uint16) bool {
	member := slices.ContainsFunc(r.Teams, func(team uint16) bool { return slices.Contains(memberOf, team) })
	return member && (r.EveryMember || slices.Contains(r.Named, editor))
}
