package forward

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/command/limits"
)

// ErrNoServer means that a stream names a port which is not mapped.
var ErrNoServer = errors.New("no server has that port")

const localAdvice = `every anonymous client would seem to it to be on this machine.
Many servers trust such a client: PostgreSQL as initdb leaves it makes one its superuser, Redis obeys one, and web servers show one their status pages.
To test yours, connect to it from this machine, as the user who runs this, with no password or key. All that you can do then, any stranger could.
Once that is safe, add --local-is-untrusted, or in a file local_is_untrusted = true`

const unixAdvice = `such a socket has no reset: its server would take an upload that is cut for a whole one.
Have the server listen on a TCP port. Or, if its protocol marks where each message ends, as those of HTTP and of databases do, add --protocol-marks-ends, or in a file protocol_marks_ends = true`

// Servers are where `wick serve` passes streams. It promises that none goes to a loopback address or a Unix
// socket, whatever a name comes to mean, unless the operator has said that those servers trust no local client.
// It promises too that a server can tell a cut from a clean end.
type Servers struct {
	byPort           map[uint16]string // zero has the server for all other ports
	localIsUntrusted bool
	given            []string
}

// Settings are a file's form of the flags of `wick serve`.
type Settings struct {
	To                []string `toml:"to"`
	LocalIsUntrusted  bool     `toml:"local_is_untrusted"`
	ProtocolMarksEnds bool     `toml:"protocol_marks_ends"`
}

// LoadServers reads a file of [Settings].
func LoadServers(ctx context.Context, path string) (*Servers, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file Settings
	if err := settings.Decode(text, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ParseServers(ctx, file)
}

// String lists the servers as they were given.
func (s *Servers) String() string { return strings.Join(s.given, ",") }

// ParseServers reads the values of --to.
func ParseServers(ctx context.Context, given Settings) (*Servers, error) {
	s := &Servers{byPort: map[uint16]string{}, localIsUntrusted: given.LocalIsUntrusted, given: given.To}
	if len(given.To) == 0 {
		return nil, errors.New("name a server, as in --to 127.0.0.1:8080")
	}
	for _, value := range given.To {
		port, server, err := parseMapping(value)
		if err != nil {
			return nil, err
		}
		if other, taken := s.byPort[port]; taken {
			return nil, fmt.Errorf("%s and %s would take the same connections: give each a port of its own, as in --to 80=%[1]s", other, server)
		}
		if !given.LocalIsUntrusted && isLocal(ctx, server) {
			return nil, errLocal(server)
		}
		if !given.ProtocolMarksEnds && strings.HasPrefix(server, "unix:") {
			return nil, fmt.Errorf("nothing is passed to %s, since %s", server, unixAdvice)
		}
		s.byPort[port] = server
	}
	return s, nil
}

func errLocal(server string) error {
	return fmt.Errorf("nothing is passed to %s, since %s", server, localAdvice)
}

func parseMapping(value string) (port uint16, server string, _ error) {
	server = value
	if before, after, mapped := strings.Cut(value, "="); mapped && !strings.HasPrefix(value, "unix:") {
		number, err := strconv.ParseUint(before, 10, 16)
		if err != nil || number == 0 {
			return 0, "", fmt.Errorf("in --to %q, put a port from 1 to 65535 before the =", value)
		}
		port = uint16(number)
		server = after
	}
	if path, unix := strings.CutPrefix(server, "unix:"); unix && path == "" || !unix && !settings.IsAddress(server) {
		return 0, "", fmt.Errorf("%q is no server: give --to a host and a port, such as 127.0.0.1:8080, or a socket, such as unix:/run/app.sock", server)
	}
	return port, server, nil
}

// isLocal is false of a name that cannot be looked up now. Dial looks again.
func isLocal(ctx context.Context, server string) bool {
	host, _, _ := net.SplitHostPort(server)
	if strings.HasPrefix(server, "unix:") || host == "" {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, limits.AnswerPatience)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	return slices.ContainsFunc(addresses, leadsToLoopback)
}

func leadsToLoopback(a netip.Addr) bool {
	a = a.WithZone("").Unmap()
	return a.IsLoopback() || a.IsUnspecified()
}

// Dial connects to a port's server, for [Splice].
func (s *Servers) Dial(ctx context.Context, port uint16) (tcpConn, error) {
	server, mapped := s.byPort[port]
	if !mapped {
		server, mapped = s.byPort[0]
	}
	if !mapped {
		return nil, ErrNoServer
	}
	if path, unix := strings.CutPrefix(server, "unix:"); unix {
		conn, err := dialUnix(ctx, path)
		if err != nil {
			return nil, err
		}
		return unixConn{conn.(*net.UnixConn)}, nil
	}
	dialer := net.Dialer{Control: func(_, address string, raw syscall.RawConn) error {
		if to, err := netip.ParseAddrPort(address); !s.localIsUntrusted && (err != nil || leadsToLoopback(to.Addr())) {
			return errLocal(server)
		}
		return setOptions(raw, serverBuffer)
	}}
	conn, err := dialer.DialContext(ctx, "tcp", server)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// dialUnix waits while the server's queue of connections is full, as TCP would.
func dialUnix(ctx context.Context, path string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, limits.LongestQueue)
	defer cancel()
	for pause := firstLook; ; pause = min(2*pause, rarestLook) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		if !errors.Is(err, syscall.EAGAIN) {
			return conn, err
		}
		time.Sleep(pause)
	}
}
