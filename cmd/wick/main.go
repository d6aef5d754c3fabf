// Wick runs the nodes of a mix network, the tools that look after them, and
// the lab that measures them.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is filled by each command's own file.
var commands []kong.Option

// command adds cmd, whose Run method may take the context that ends on a signal.
func command(name, group, help string, cmd any, tags ...string) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd, tags...))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills

	cli := kong.Parse(&struct{}{}, append(commands,
		kong.Name("wick"),
		kong.Description("Anonymous two-way sessions over a mix network."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	if err := cli.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "wick:", err)
		if coder := kong.ExitCoder(nil); errors.As(err, &coder) {
			os.Exit(coder.ExitCode())
		}
		os.Exit(1)
	}
}
