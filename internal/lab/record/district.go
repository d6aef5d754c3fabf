package record

import (
	"hash/crc32"

	"example.org/wick/internal/lab/scenario"
)

// Everywhere is the district of a line that the judges of all districts need.
const Everywhere = -1

// District says which of so many districts is to judge a line, given its Ev and its Session.
// All the lines about one session go to one district, and those about no session to the first.
func District(ev, session string, districts int) int {
	if ev == Fault || ev == Undo {
		return Everywhere
	}
	if session == "" {
		return 0
	}
	number, named := scenario.SessionNumber(session)
	if named {
		return number % districts
	}
	// No source has claimed this ID, but what the intake did with its blocks is still judged.
	return int(crc32.ChecksumIEEE([]byte(session)) % uint32(districts))
}
