// Wick-lab runs whole networks, measures them and attacks them. It is for developers, and is never shipped.
package main

import (
	"os"

	"github.com/alecthomas/kong"

	"example.org/wick/internal/command/cli"
)

func main() {
	cli.Main("wick-lab", "Run, measure and attack whole Wick networks.", &labCmd{}, kong.Exit(exitOnUsage))
}

// exitOnUsage gives a wrong option the exit code of a wrong file, in place of the parser's own.
func exitOnUsage(code int) {
	if code != 0 {
		code = exitBadFile
	}
	os.Exit(code)
}
