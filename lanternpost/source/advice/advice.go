// Package advice has what a source is told before it begins, by its program and by the newsroom's landing page alike.
package advice

import "example.org/wick/lanternpost/words"

// What the source is promised, and what not. These follow docs/threat-model.md, and must claim no more.
var (
	Promise = words.New("Your words and documents travel encrypted, mixed in with other people's. The editors can answer you, and Lanternpost does not tell them where you are.")
	Own     = words.New("Use a device and a network that your employer does not control.")
	Watched = words.New("Whoever runs your network can see that you use Lanternpost, and when, though not what you say. Assume that they can tell which newsroom it is for.")
	Limits  = words.New("Someone who has the newsroom's records, and also watches your connection or runs some of the computers that carry your messages, may be able to find you. Lanternpost has had no outside audit.")
)

// Unchecked is said in every language but English.
var Unchecked = words.New("No native speaker has checked this translation. If in doubt, rely on the English.")
