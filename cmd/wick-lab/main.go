// Wick-lab runs whole networks, measures them and attacks them. It is for developers, and is never shipped.
package main

import "example.org/wick/internal/cli"

func main() {
	cli.Main("wick-lab", "Run, measure and attack whole Wick networks.", &labCmd{})
}
