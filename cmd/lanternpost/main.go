// Lanternpost is the program with which a source writes to a newsroom.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"

	"example.org/wick"
	"example.org/wick/internal/cli/versionflag"
	"example.org/wick/internal/proxy"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/page"
	"example.org/wick/lanternpost/source/terminal"
)

type cli struct {
	Dir string `type:"path" default:"${dir}" help:"The folder that holds the conversation, encrypted."`

	Page  pageCmd  `cmd:"" default:"withargs" help:"Serve a page to open in your browser. This is the default."`
	Chat  chatCmd  `cmd:"" help:"Talk in this terminal."`
	Erase eraseCmd `cmd:"" help:"Erase the conversation from this computer, at once. It needs no codename."`
}

// newsroom is where to write to.
type newsroom struct {
	Address string `arg:"" optional:"" help:"The newsroom's address. Leave it out to be asked, which keeps it out of your shell's history."`
	Network string `type:"path" default:"${network}" help:"The network file that the newsroom publishes."`
	Proxy   string `placeholder:"URL" help:"A SOCKS5 or HTTP proxy for every connection, such as Tor's socks5://127.0.0.1:9050, or none. By default, ALL_PROXY."`
	Web     bool   `help:"Reach the gateways as a browser does, inside ordinary HTTPS. An HTTP proxy implies this."`

	NewGateways bool `help:"Choose three new gateways, which will learn your internet address. Use this only if yours have been down for days: someone may have taken them down so that you would."`
}

func (n newsroom) client(dir string) (*source.Client, error) {
	if _, err := wick.ParseAddress(n.Address); n.Address != "" && err != nil {
		return nil, err
	}
	network, err := wick.LoadNetwork(n.Network)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no network file at %s: put the newsroom's there, or name it with --network", n.Network)
	} else if err != nil {
		return nil, err
	}
	// A proxy that cannot be used is refused now, and not after the source has learnt a codename.
	route, err := proxy.Choose(n.Proxy)
	if err != nil {
		return nil, err
	}
	fmt.Printf("Lanternpost connects %v.\n", route)
	client := source.New(dir, network)
	client.Proxy = n.Proxy
	client.Web = n.Web
	if n.NewGateways {
		client.DrawNewGateways()
	}
	return client, nil
}

type pageCmd struct {
	newsroom
	Port uint16 `help:"The page's port on this computer. Leave this out on a shared computer: a free one is chosen, which other users cannot prepare for."`
}

func (c *pageCmd) Run(ctx context.Context, cli *cli) error {
	client, err := c.client(cli.Dir)
	if err != nil {
		return err
	}
	server, err := page.Listen(client, c.Port, c.Address)
	if err != nil {
		return err
	}
	// No browser is started: its command line would show the address to every other user.
	fmt.Printf("Open this in a private window of your browser:\n\n    %s\n\n", server.URL())
	fmt.Println("It works only on this computer, and only until you stop Lanternpost with Ctrl-C. Close the tab then.")
	return server.Serve(ctx)
}

type chatCmd struct {
	newsroom
	Constant bool `help:"Begin or return with constant pacing, which hides when you are active and uses about 175 MB an hour."`
}

func (c *chatCmd) Run(ctx context.Context, cli *cli) error {
	client, err := c.client(cli.Dir)
	if err != nil {
		return err
	}
	return terminal.Run(ctx, client, os.Stdin, os.Stdout, terminal.Options{Address: c.Address, Constant: c.Constant})
}

type eraseCmd struct{}

func (eraseCmd) Run(cli *cli) error {
	client := source.New(cli.Dir, nil)
	said := source.Erased
	if !client.Stored() {
		said = fmt.Sprintf("There is no conversation in %s. If yours is in another folder, name it with --dir.", cli.Dir)
	}
	if err := client.Erase(); err != nil {
		return err
	}
	fmt.Println(said)
	return nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills

	// If either is unknown, the working directory stands in.
	home, _ := os.UserHomeDir()
	program, _ := os.Executable()
	var cli cli
	command := kong.Parse(&cli,
		kong.Name("lanternpost"),
		versionflag.For("lanternpost"),
		kong.Description("Write to a newsroom without saying who or where you are."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"dir": filepath.Join(home, ".lanternpost"), "network": filepath.Join(filepath.Dir(program), "network.toml")},
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if err := command.Run(&cli); err != nil {
		fmt.Fprintln(os.Stderr, source.Explain(err))
		os.Exit(1)
	}
}
