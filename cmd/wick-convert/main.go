// Wick-convert brings a stopped node's spool, or a backup, from an earlier release's format to this one's.
// No server links any of it.
package main

import (
	"runtime/debug"

	"example.org/wick/internal/command/cli"
	"example.org/wick/lanternpost/convert"
)

func main() {
	debug.SetGCPercent(25) // the whole spool is in memory, and most of that is bytes that cost the collector nothing
	cli.Main("wick-convert", "Convert what an earlier release stored. The original is kept as it is. If this is cut short, run it again.", &convert.Commands{})
}
