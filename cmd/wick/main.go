// Wick carries any TCP program over the network, and looks after a service's intake nodes.
// The network's own nodes are wick-node, and the lab is wick-lab.
package main

import (
	"github.com/alecthomas/kong"

	"example.org/wick/internal/command/cli"
)

// commands is filled by each command's own file.
var commands []kong.Option

// command adds cmd, whose Run method may take the context that ends on a signal.
func command(name, group, help string, cmd any, tags ...string) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd, tags...))
}

func main() {
	cli.Main("wick", "Anonymous two-way sessions over a mix network.", &struct{}{}, commands...)
}
