// Package cli is the main function that the programs named wick share: it parses the command
// line, runs the command until a signal comes, and turns its error into an exit code.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"example.org/wick/internal/command/cli/versionflag"
)

// Main runs one of grammar's commands, whose Run method may take the context that ends on a signal.
// A command that fails exits with 1, unless its error has an ExitCode method.
func Main(name, description string, grammar any, options ...kong.Option) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills

	options = append(options,
		kong.Name(name),
		versionflag.For(name),
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	err := kong.Parse(grammar, options...).Run()
	if err == nil {
		return
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
	var coder kong.ExitCoder
	if errors.As(err, &coder) {
		os.Exit(coder.ExitCode())
	}
	os.Exit(1)
}
