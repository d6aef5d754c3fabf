package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/base/certfile"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/limits"
	"example.org/wick/internal/network/directory"
)

const day = 24 * time.Hour

// An expiry is something that stops working on a day.
type expiry struct {
	what   string
	ends   time.Time     // zero if that could not be learnt
	notice time.Duration // how long before then it is due
	remedy string
}

// Expiries lists what will run out in the network of the file at path, the soonest first. It goes by what is in use, and not by the folder's
// files, which only narrow the services to the folder's own, and name its desks. It fails if anything is due within ahead, or cannot be seen.
func Expiries(ctx context.Context, path string, ahead time.Duration, out io.Writer) error {
	s, err := newSurvey(path)
	if err != nil {
		return err
	}
	s.ask(ctx)
	now := time.Now()
	if err := s.checkView(now); err != nil {
		return fmt.Errorf("nothing can be listed: %w", err)
	}
	all := slices.Concat(s.serviceExpiries(), s.webExpiries())
	if hosts := filepath.Join(filepath.Dir(path), hostsName); exists(hosts) {
		f, err := openFolder(hosts)
		if err != nil {
			return err
		}
		all = append(all, f.deskExpiries(ctx)...)
	}
	slices.SortFunc(all, func(a, b expiry) int { return cmp.Or(a.ends.Compare(b.ends), cmp.Compare(a.what, b.what)) })

	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ENDS\tDAYS\tSTATE\tWHAT\tTHEN")
	pressing := 0
	for _, e := range all {
		left := e.ends.Sub(now)
		date := e.ends.UTC().Format(time.DateOnly)
		days := fmt.Sprint(daysUntil(e.ends, now))
		state := "ok"
		switch {
		case e.ends.IsZero():
			date = "?"
			days = "?"
			state = "unknown"
		case left < 0:
			state = "expired"
		case left < max(e.notice, ahead):
			state = "due"
		}
		if state != "ok" {
			pressing++
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", date, days, state, printable(e.what), e.remedy)
	}
	table.Flush()
	if pressing > 0 {
		return fmt.Errorf("%d of %d are due, have expired, or could not be seen", pressing, len(all))
	}
	return nil
}

// daysUntil uses no [time.Duration] for the span, since that ends at 292 years.
func daysUntil(ends, now time.Time) int64 {
	return (ends.UnixMicro() - now.UnixMicro()) / day.Microseconds()
}

// serviceExpiries returns the intake nodes' certificates, and the newsrooms' key lists.
func (s *survey) serviceExpiries() (all []expiry) {
	v := s.follower.View()
	services := map[[32]byte]bool{}
	for _, n := range s.nodes() {
		if n.Tier != directory.IntakeTier || s.keys != nil && n.Service != s.keys.Charter.Address {
			continue
		}
		services[n.Service] = true
		e := expiry{what: "the certificate of " + n.Address, notice: intake.RenewWithin,
			remedy: "sources send it nothing: in its folder, run `wick network init` or `join` with --root, and install.sh"}
		if c := v.Certificate(n.ID); c != nil {
			e.ends = c.Until
		}
		all = append(all, e)
	}
	if s.keys != nil && len(services) == 0 {
		all = append(all, expiry{what: "your service's certificates", remedy: "the roster has none of its nodes: see `wick network status`"})
	}
	for service := range services {
		root := v.Charter(service)
		if root.Delegate == [32]byte{} {
			continue
		}
		e := expiry{what: fmt.Sprintf("the key list of %.13s...", api.Address(service)), notice: limits.ListNotice,
			remedy: "nobody can answer a source: have the enrolling editor's program run"}
		isList := true // one that has yet to be published is unknown
		if signed := root.LatestDelegated(v.Charters()[root.Delegate]); signed != nil {
			e.ends, isList = listEnd(service, signed.Card)
		}
		if isList {
			all = append(all, e)
		}
	}
	return all
}

// listEnd reads the head of a newsroom's key list, as docs/sealing.md gives it. This program links nothing of Lanternpost.
func listEnd(service [32]byte, text []byte) (ends time.Time, isList bool) {
	const listVersion = 2
	rest, isList := bytes.CutPrefix(text[min(1, len(text)):], service[:])
	if !isList || len(rest) < 8 || text[0] != listVersion {
		return time.Time{}, isList
	}
	return time.Unix(int64(binary.BigEndian.Uint64(rest)), 0), true
}

func (s *survey) webExpiries() (all []expiry) {
	for gateway, address := range s.follower.Network().Web {
		e := expiry{what: "the web certificate of " + address, notice: certfile.WarnWithin, remedy: "browsers cannot use it: run `certbot renew` there"}
		if chain, shown := s.certificates.Load(gateway); shown {
			e.ends = certfile.End(chain.([]*x509.Certificate))
		}
		all = append(all, e)
	}
	return all
}

// deskExpiries returns the certificates that the folder's desks show to editors.
func (f *folder) deskExpiries(ctx context.Context) []expiry {
	if len(f.hosts.Desks) == 0 {
		return nil
	}
	listen, _ := f.hosts.Desk["listen"].(string)
	_, port, _ := net.SplitHostPort(listen)
	desks := f.own(directory.IntakeTier)
	all := make([]expiry, len(desks))
	var asking sync.WaitGroup
	for i, desk := range desks {
		address := net.JoinHostPort(desk.host, cmp.Or(port, "8443"))
		all[i] = expiry{what: "the editors' certificate of " + address, notice: certfile.WarnWithin,
			remedy: "editors cannot reach it: put a new desk.crt and desk.key in its /etc/wick"}
		asking.Go(func() { all[i].ends = shownEnd(ctx, address) })
	}
	asking.Wait()
	return all
}

// shownEnd returns when the certificate at an address ends, or zero. It sends nothing but a handshake, so it need not trust that.
func shownEnd(ctx context.Context, address string) time.Time {
	ctx, cancel := context.WithTimeout(ctx, limits.AnswerPatience)
	defer cancel()
	socket, err := netio.Dial(ctx, "tcp", address)
	if err != nil {
		return time.Time{}
	}
	conn := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	defer conn.Close()
	if conn.HandshakeContext(ctx) != nil {
		return time.Time{}
	}
	return certfile.End(conn.ConnectionState().PeerCertificates)
}
