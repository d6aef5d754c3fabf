// Package connect is wick-connect: it opens sessions, and gives each its connections.
package connect

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/client/proxy"
	"example.org/wick/internal/command/forward"
	"example.org/wick/internal/command/limits"
)

// Connect is the command line of wick-connect.
type Connect struct {
	Address wick.Address `arg:"" optional:"" help:"The service that every connection goes to. With none, this is a SOCKS5 proxy for every wick1 name."`
	Network string       `required:"" placeholder:"FILE" help:"The network file."`
	Listen  string       `default:"127.0.0.1:4780" placeholder:"HOST:PORT" help:"Where to take connections (${default})."`
	Port    uint16       `help:"With an address: the service's port, if it has several."`
	Dir     string       `placeholder:"FOLDER" help:"Where to keep the three gateways that see your address, from run to run. By default, wick-connect in your configuration folder. With none, each run draws three more."`
	// Sends racing copies, so that a short answer seldom waits for a repair; the gain was not measured for this program. Off because a
	// message then takes five or six blocks, which files would waste. Use it for a shell or a chat. See journal/redundancy.md.
	Interactive bool `help:"Spend more packets on each byte, for quick answers: for a shell or a chat, not for files."`
	// Hides when the source is active: a watcher's attacks score 0.49 to 0.52, where chance is 0.5. Off because it uses about 175 MB an
	// hour, and uploads at 5 KiB/s. Use it if the link may be watched. See journal/bugs/bug-503-the-beat-of-constant-pacing.md.
	Constant bool `xor:"pacing" help:"Send at one slow rate all the time, which hides even when you are active."`
	// Took 20 MB at 784 KiB/s, against 84. Off because pinging then named 6 to 8 of 8 sources. Use it only if the service may learn the
	// address. See journal/pinging.md.
	Fast bool `xor:"pacing" help:"Send and receive as fast as your connection allows. The service could then find your address, by seeing whose connection is busy."`
	// Hides the address from the gateways; the gain was not measured. Off because only the person knows of a proxy. Use it if they have
	// one, such as Tor. See journal/proxy.md.
	Proxy string `placeholder:"URL" help:"A SOCKS5 or HTTP proxy for every connection, such as Tor's socks5://127.0.0.1:9050, or none. By default, ALL_PROXY."`
	// Gets through networks that let only HTTPS out; the gain was not measured. Off because gateways need not offer it, and it encrypts
	// twice. Use it where the plain link is blocked, or must not be recognised. See journal/websocket.md.
	Web bool `help:"Reach the gateways as a browser does, inside ordinary HTTPS. An HTTP proxy implies this."`
}

// Run passes connections on until ctx ends, or the one service's session does.
func (c *Connect) Run(ctx context.Context) error {
	socks := c.Address == wick.Address{}
	switch {
	case socks && c.Port != 0:
		return errors.New("leave out --port, or give an address: a SOCKS5 client names its own port")
	case socks && c.Constant:
		return errors.New("give --constant an address: a SOCKS5 proxy opens and ends sessions as they are used, which a watcher would see")
	}
	cfg, err := c.config()
	if err != nil {
		return err
	}
	at, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("give --listen a host and a port, such as 127.0.0.1:4780: %w", err)
	}
	if socks && !at.IP.IsLoopback() {
		return errors.New("give --listen a loopback address, such as 127.0.0.1:4780: whoever reaches the proxy shares your sessions, and SOCKS5 encrypts nothing")
	}
	ln, err := forward.Listen(ctx, at)
	if err != nil {
		return fmt.Errorf("%w; choose another port with --listen", err)
	}
	defer ln.Close()
	if socks {
		fmt.Printf("SOCKS5 for wick1 names is at socks5h://%s\n", ln.Addr())
		return newSwitchboard(c, cfg).run(ctx, ln)
	}
	return c.carryAll(ctx, cfg, ln)
}

// config has no Dir. TCP connections die with this process, so its sessions need not outlive it either.
func (c *Connect) config() (wick.Config, error) {
	cfg := wick.Config{Proxy: c.Proxy, Web: c.Web, OnTrouble: printTrouble}
	if c.Constant {
		cfg.Pacing = wick.Constant
	} else if c.Fast {
		cfg.Pacing = wick.Fast
	}
	route, err := proxy.Choose(c.Proxy)
	if err != nil {
		return cfg, err
	}
	if way := strings.Replace(route.Address(), "localhost:", "127.0.0.1:", 1); way != "" && way == c.Listen {
		return cfg, errors.New("--proxy or ALL_PROXY names this program's own port: set that for its clients alone, or give --proxy none")
	}
	cfg.Network, err = wick.LoadNetwork(c.Network)
	if err != nil {
		return cfg, err
	}
	cfg.GatewayDir, err = c.gatewayDir()
	if err != nil {
		return cfg, fmt.Errorf("the gateways cannot be kept: %w; name a folder with --dir, or give --dir none to show your address to three more in each run", err)
	}
	return cfg, nil
}

func (c *Connect) gatewayDir() (string, error) {
	dir := c.Dir
	switch dir {
	case "none":
		return "", nil
	case "":
		parent, err := os.UserConfigDir()
		if err != nil {
			return "", err
		}
		dir = filepath.Join(parent, "wick-connect")
	}
	return dir, durable.MkdirAll(dir, 0o700)
}

// dial returns the forwarder of a new session.
func (c *Connect) dial(ctx context.Context, address wick.Address, cfg wick.Config) (*forward.Forwarder, error) {
	session, err := wick.Dial(ctx, address, cfg)
	if err != nil {
		return nil, err
	}
	if c.Interactive {
		return forward.NewForwarder(session, wick.Interactive, c.Port), nil
	}
	return forward.NewForwarder(session, wick.Bulk, c.Port), nil
}

// carryAll passes every connection to the one service.
func (c *Connect) carryAll(ctx context.Context, cfg wick.Config, ln *net.TCPListener) error {
	fmt.Println("Opening a session...")
	f, err := c.dial(ctx, c.Address, cfg)
	if err != nil {
		return err
	}
	defer f.Session().Close()
	fmt.Printf("Connections to %s go to the service\n", ln.Addr())
	stopAccepting := f.Accept(ln)
	f.Watch(ctx)
	if f.Session().Err() == nil {
		stopAccepting()
		return f.End(limits.Goodbye)
	}
	if c.Constant {
		fmt.Println("The session is over. Cover goes on, so that nobody can see when; interrupt to stop it.")
		<-ctx.Done()
	}
	return f.Session().Err()
}

func printTrouble(trouble error) {
	if trouble != nil {
		fmt.Fprintln(os.Stderr, "Still trying, but", trouble)
	}
}
