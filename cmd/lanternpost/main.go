// Lanternpost is the program with which a source writes to a newsroom.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"example.org/wick"
	"example.org/wick/internal/client/proxy"
	"example.org/wick/internal/command/cli/versionflag"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/link"
	"example.org/wick/lanternpost/source/page"
	"example.org/wick/lanternpost/source/terminal"
	"example.org/wick/lanternpost/words"
)

type cli struct {
	Dir  string `type:"path" default:"${dir}" help:"The folder that holds the conversation, encrypted."`
	Lang string `placeholder:"TAG" help:"The language: en, es, fr or ar. By default, this computer's."`

	Page  pageCmd  `cmd:"" default:"withargs" help:"Serve a page to open in your browser. This is the default."`
	Chat  chatCmd  `cmd:"" help:"Talk in this terminal."`
	Erase eraseCmd `cmd:"" help:"Erase the conversation from this computer, at once. It needs no codename."`
}

// newsroom is where to write to.
type newsroom struct {
	Address string `arg:"" optional:"" help:"The newsroom's link, or its address. The link's site is never contacted. Leave it out to be asked, which keeps it out of your shell's history."`
	Network string `type:"path" default:"${network}" help:"The network file that the newsroom publishes."`
	// Hides the source's address from the gateways; the gain was not measured. Off because only the person knows of a proxy. Use it if
	// they have one, such as Tor. See journal/proxy.md.
	Proxy string `placeholder:"URL" help:"A SOCKS5 or HTTP proxy for every connection, such as Tor's socks5://127.0.0.1:9050, or none. By default, ALL_PROXY."`
	// Gets through networks that let only HTTPS out; the gain was not measured. Off because gateways need not offer it, and it encrypts
	// twice. Use it where the plain link is blocked, or must not be recognised. See journal/websocket.md.
	Web bool `help:"Reach the gateways as a browser does, inside ordinary HTTPS. An HTTP proxy implies this."`

	// Gains a way in when all three gateways are gone, which was not measured. Off because an attacker moved 100 of 100 sources that drew
	// again by themselves. Use it after days with no gateway. See journal/gateways.md.
	NewGateways bool `help:"Choose three new gateways, which will learn your internet address. Use this only if yours have been down for days: someone may have taken them down so that you would."`
	// Lets a slow link, or a pipe on one, go on unasked; the gain was not measured. Off because pinging named 20 of 24 sources at 2
	// Mbit/s. Use it only if the source accepts that. See journal/bugs/bug-505-pinging.md.
	SlowLink bool `help:"Go on without asking over a connection that is too slow to hide on. A newsroom that has a guess at your internet address could then confirm it."`
}

// client takes its network from the network file alone, whatever site the link names.
func (n newsroom) client(dir string, l *words.Language) (*source.Client, error) {
	if _, err := link.Read(n.Address); n.Address != "" && err != nil {
		return nil, err
	}
	network, err := wick.LoadNetwork(n.Network)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, words.New("There is no network file at {file}. Put the newsroom's there, or name it with --network.", n.Network)
	} else if err != nil {
		return nil, errors.Join(words.New("The network file cannot be used. Get it again, with the latest Lanternpost."), err)
	}
	// A proxy that cannot be used is refused now, and not after the source has learnt a codename.
	route, err := proxy.Choose(n.Proxy)
	if err != nil {
		return nil, errors.Join(words.New("Nothing was sent, because the proxy is not set up in a way that Lanternpost can use."), err)
	}
	if route.Address() == "" {
		fmt.Println(l.Say("Lanternpost connects directly, with no proxy."))
	} else {
		fmt.Println(l.Say("Lanternpost connects only through the proxy at {address}.", route.Address()))
	}
	client := source.New(dir, network)
	client.SetLanguage(l)
	client.Proxy = n.Proxy
	client.Web = n.Web
	if n.NewGateways {
		client.DrawNewGateways()
	}
	if n.SlowLink {
		client.AcceptSlowLink()
	}
	return client, nil
}

type pageCmd struct {
	newsroom
	Port uint16 `help:"The page's port on this computer. Leave this out on a shared computer: a free one is chosen, which other users cannot prepare for."`
}

func (c *pageCmd) Run(ctx context.Context, cli *cli, l *words.Language) error {
	client, err := c.client(cli.Dir, l)
	if err != nil {
		return err
	}
	server, err := page.Listen(client, c.Port, c.Address)
	if err != nil {
		return err
	}
	server.FollowBrowser = cli.Lang == "" && l == words.English // Windows and macOS name no language in the environment
	// No browser is started: its command line would show the address to every other user.
	fmt.Printf("%s\n\n    %s\n\n", l.Say("Open this in a private window of your browser:"), server.URL())
	fmt.Println(l.Say("It works only on this computer, and only until you stop Lanternpost with Ctrl-C. Close the tab then."))
	return server.Serve(ctx)
}

type chatCmd struct {
	newsroom
	// Hides when the source is active: a watcher's attacks score 0.49 to 0.52, where chance is 0.5. Off because it uses about 175 MB an
	// hour, and uploads at 5 KiB/s. Use it if the link may be watched. See journal/bugs/bug-503-the-beat-of-constant-pacing.md.
	Constant bool `help:"Begin or return with constant pacing, which hides when you are active and uses about 175 MB an hour."`
	// Whoever gets the codename can read nothing old; the gain was not measured. Off because the source cannot either, and it is for good.
	// Use it if the codename may be seized. See journal/sealing.md.
	NoHistory bool `help:"Have your codename bring back no history. This cannot be undone."`
	// Lets the marks go, as when they are themselves the evidence; there is no gain to measure. Off because they can name the source.
	// Use keep only for text that the source has checked. See journal/what-a-source-means.md.
	Invisible terminal.Marks `enum:"ask,remove,keep" default:"ask" help:"What to do with a message's invisible characters: ask, remove or keep. A script is not asked, and has them removed."`
}

func (c *chatCmd) Run(ctx context.Context, cli *cli, l *words.Language) error {
	signal.Ignore(syscall.SIGPIPE) // if the output's reader leaves, this must live to put the terminal back
	client, err := c.client(cli.Dir, l)
	if err != nil {
		return err
	}
	return terminal.Run(ctx, client, os.Stdin, os.Stdout, terminal.Options{Address: c.Address, Constant: c.Constant, NoHistory: c.NoHistory, Invisible: c.Invisible})
}

type eraseCmd struct{}

func (eraseCmd) Run(cli *cli, l *words.Language) error {
	client := source.New(cli.Dir, nil)
	said := source.Erased()
	if !client.Stored() {
		said = words.New("There is no conversation in {folder}. If yours is in another folder, name it with --dir.", cli.Dir)
	}
	if err := client.Erase(); err != nil {
		return err
	}
	fmt.Println(said.In(l))
	return nil
}

// chosenLanguage reads --lang before the other flags are parsed, since their help is in that language.
func chosenLanguage(args []string) *words.Language {
	_, after, _ := strings.Cut(" "+strings.Join(args, " "), " --lang")
	flag, _, _ := strings.Cut(strings.TrimLeft(after, "= "), " ")
	return words.Match(flag, cmp.Or(os.Getenv("LC_ALL"), os.Getenv("LC_MESSAGES"), os.Getenv("LANG")))
}

func translateHelp(k *kong.Kong, l *words.Language) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		switch node := node.(type) {
		case *kong.Node:
			node.Help = l.Say(node.Help)
		case *kong.Value:
			node.Help = l.Say(node.Help)
		}
		return next(nil)
	})
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills

	// If either is unknown, the working directory stands in.
	home, _ := os.UserHomeDir()
	program, _ := os.Executable()
	l := chosenLanguage(os.Args[1:])
	var cli cli
	command := kong.Parse(&cli,
		kong.Name("lanternpost"),
		versionflag.For("lanternpost"),
		kong.Description(l.Say("Write to a newsroom without saying who or where you are")+"."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"dir": filepath.Join(home, ".lanternpost"), "network": filepath.Join(filepath.Dir(program), "network.toml")},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(l),
		kong.PostBuild(func(k *kong.Kong) error { return translateHelp(k, l) }),
	)
	if err := command.Run(&cli); err != nil {
		fmt.Fprintln(os.Stderr, source.ExplainIn(l, err))
		os.Exit(exitCode(err))
	}
}

// exitCode lets a script whose only aim is to erase tell that from a failure.
func exitCode(err error) int {
	if errors.Is(err, source.ErrErasedUnfetched) {
		return 3
	}
	return 1
}
