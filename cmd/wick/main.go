// Wick carries any TCP program over the network, and looks after a service's intake nodes.
// The network's own nodes are wick-node, and the lab is wick-lab.
package main

import "example.org/wick/internal/command/cli"

type commands struct {
	Cluster clusterCmd `cmd:"" group:"Operators" help:"Look after a service's intake nodes."`
	Key     keyCmd     `cmd:"" group:"Operators" help:"Use a service's root key. None of this needs a network."`
	Keygen  keygenCmd  `cmd:"" group:"Operators" help:"Make a node's identity, and print its public key."`
	Network networkCmd `cmd:"" group:"Operators" help:"Set up a network from a list of hosts, and look after it."`
	Ping    pingCmd    `cmd:"" group:"Operators" help:"Send a few packets through the network and back, as a source would. It obeys ALL_PROXY."`
	Serve   serveCmd   `cmd:"" group:"Any program" help:"Run an intake node that passes each stream on to a TCP port."`
}

func main() {
	cli.Main("wick", "Anonymous two-way sessions over a mix network.", &commands{})
}
