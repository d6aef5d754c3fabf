package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"filippo.io/age"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/child"
)

// How far above an intake node's port the other nodes reach it, and editors its desk.
const (
	clusterPort = 100
	deskPort    = 200
)

// above returns the address of a higher port on the same host.
func above(address string, by int) string {
	host, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+by))
}

type planCmd struct {
	Dir       string   `arg:"" help:"The folder to make. Copy it to every machine."`
	Wick      string   `default:"wick" help:"The wick program."`
	Authority []string `required:"" help:"Three addresses, as host:port."`
	Layer1    []string `required:"" name:"layer1" help:"The first layer's relays."`
	Layer2    []string `required:"" name:"layer2"`
	Layer3    []string `required:"" name:"layer3"`
	Gateway   []string `required:""`
	Intake    []string `required:"" help:"Each also uses the port 100 above its own, and a desk the one 200 above."`
	Spool     string   `required:"" help:"An absolute path; intake-N keeps its spool in SPOOL/intake-N/spool."`
	Work      workload `default:"ledger" enum:"ledger,plain,tips" help:"What the two ends do: ledger, plain or tips."`
	Bucket    string   `help:"For tips, the address at which 'check editor' is to serve two buckets. A lone node can do without, and then has two folders."`
	Cells     int      `default:"1" help:"Into how many cells of one size the intake nodes are divided, in their order."`
	// LateCell, Certified, Sealed and Terse each widen what a run covers, or vary its load; their gains were not measured. They are off so
	// that a plan is the simplest deployment. Use one for a trial of what its help names. See journal/wider-check.md and
	// journal/aimed-check.md.
	LateCell    bool          `help:"Leave the last cell off roster.toml. It is on whole-roster.toml."`
	Certified   bool          `help:"Keep the root key off the nodes, and give them certificates."`
	Sealed      bool          `help:"For tips, sign a masthead, so that documents are sealed."`
	Founders    int           `help:"How many of the intake nodes found the cluster, if there is one cell. The default is all."`
	Settings    string        `help:"More lines for each intake node's file."`
	Terse       bool          `help:"For tips, keep the regular sources' and the editors' messages short."`
	Capacity    int           `default:"64"`
	Hold        time.Duration `default:"100ms"`
	KeyLifetime time.Duration `default:"1m"`
	KeepDays    int           `default:"90"`
}

// A plan is what the check's programs need to know beyond the nodes' files.
type plan struct {
	Work     workload
	Address  wick.Address
	Gateways []string
	Desks    []string
	Bucket   string
	Terse    bool
	Slow     bool   // each desk is alone with a bucket, and so takes a second for a write (bug 2101)
	Opener   string // the age identity to which documents are sealed, if they are
}

func loadPlan(dir string) (p plan, err error) {
	b, err := os.ReadFile(filepath.Join(dir, "plan.json"))
	if err != nil {
		return p, err
	}
	return p, json.Unmarshal(b, &p)
}

// Run writes the files as docs/deploy.md describes them: KIND-N.toml for each node.
func (c *planCmd) Run() error {
	if c.Cells < 1 || len(c.Intake)%c.Cells != 0 {
		return fmt.Errorf("%d intake nodes cannot make %d cells of one size", len(c.Intake), c.Cells)
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	service, err := intake.NewKey(filepath.Join(c.Dir, rootFile))
	if err != nil {
		return err
	}
	files := map[string]string{"network.toml": fmt.Sprintf("hold = %q\nkey_lifetime = %q\n", c.Hold, c.KeyLifetime)}
	id := 0
	var identities []string // of the intake nodes
	for _, tier := range []struct {
		kind, role string
		addresses  []string
	}{
		{"authority", "", c.Authority}, {"gateway", "gateway", c.Gateway}, {"intake", "intake", c.Intake},
		{"relay1", "relay:1", c.Layer1}, {"relay2", "relay:2", c.Layer2}, {"relay3", "relay:3", c.Layer3},
	} {
		for i, address := range tier.addresses {
			name := fmt.Sprint(tier.kind, "-", i)
			_, port, err := net.SplitHostPort(address)
			if err != nil {
				return err
			}
			key, err := exec.Command(c.Wick, "keygen", filepath.Join(c.Dir, name+".key")).Output()
			if err != nil {
				return fmt.Errorf("%s keygen: %w", c.Wick, err)
			}
			entry := fmt.Sprintf("address = %q\nidentity = %q\n", address, bytes.TrimSpace(key))
			file := fmt.Sprintf("identity = %q\nnetwork = \"network.toml\"\nlisten = \"0.0.0.0:%s\"\n", name+".key", port)
			switch tier.kind {
			case "authority":
				file += "roster = \"roster.toml\"\n"
				fallthrough
			case "gateway":
				files["network.toml"] += fmt.Sprintf("\n[[%s]]\n%s", tier.kind, entry)
			case "intake":
				entry += fmt.Sprintf("service = %q\ncell = %d\n", hex.EncodeToString(service[:]), c.cellOf(i))
				file += c.intakeKeys(name, i)
				identities = append(identities, string(bytes.TrimSpace(key)))
			}
			if tier.role != "" {
				id++
				entry = fmt.Sprintf("[[node]]\nid = %d\nrole = %q\n%s\n", id, tier.role, entry)
				files["whole-roster.toml"] += entry
				if tier.kind != "intake" || !c.isLate(i) {
					files["roster.toml"] += entry
				}
			}
			files[name+".toml"] = file
		}
	}
	p := plan{Work: c.Work, Address: service, Gateways: c.Gateway, Bucket: c.Bucket, Terse: c.Terse}
	p.Slow = c.Bucket != "" && len(c.Intake) == c.Cells
	if c.Sealed {
		p.Opener, err = c.signMasthead()
		if err != nil {
			return err
		}
	}
	err = c.certify(identities)
	if err != nil {
		return err
	}
	if c.Work.atDesk() {
		files["bucket.key"] = "access\nsecret\n"
		for i, address := range c.Intake {
			p.Desks = append(p.Desks, above(address, deskPort))
			files[fmt.Sprint("desk-", i, ".toml")] = c.deskFile(i)
		}
	}
	b, err := json.Marshal(p)
	files["plan.json"] = string(b)
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(c.Dir, name), []byte(text), 0o600))
	}
	for i := range p.Desks {
		err = errors.Join(err, command(deskBeside(c.Wick), "certificate", filepath.Join(c.Dir, fmt.Sprint("desk-", i, ".toml"))))
	}
	return err
}

// cellOf returns the cell of the intake node with that number.
func (c *planCmd) cellOf(i int) wick.Cell { return wick.Cell(i * c.Cells / len(c.Intake)) }

func (c *planCmd) isLate(i int) bool { return c.LateCell && int(c.cellOf(i)) == c.Cells-1 }

// rootFile has the service's root key.
const rootFile = "service.key"

// keyFile names an intake node's. That of the first cells does not know of a late one.
func (c *planCmd) keyFile(i int) string {
	switch {
	case !c.Certified:
		return rootFile
	case c.isLate(i):
		return "later-nodes.key"
	}
	return "nodes.key"
}

func (c *planCmd) certify(identities []string) error {
	root := filepath.Join(c.Dir, rootFile)
	for i, identity := range identities {
		var err error
		if c.Certified || !c.isLate(i) { // a root that the first cells run on lists a late one only when that is added
			err = command(c.Wick, "key", "cells", root, "--add", fmt.Sprint(c.cellOf(i)))
		}
		if err == nil && c.Certified {
			err = command(c.Wick, "key", "certify", root, filepath.Join(c.Dir, c.keyFile(i)), "--add", identity)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// signMasthead has documents sealed to a new key, and returns that.
func (c *planCmd) signMasthead() (opener string, err error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	masthead := filepath.Join(c.Dir, "masthead.toml")
	err = os.WriteFile(masthead, fmt.Appendf(nil, "name = \"The Check\"\nunsealed_messages = true\nno_spare_key = true\nrecipients = [%q]\n", identity.Recipient()), 0o600)
	if err != nil {
		return "", err
	}
	return identity.String(), command(deskBeside(c.Wick), "masthead", masthead, filepath.Join(c.Dir, rootFile))
}

// nodeBeside returns the program of the network's nodes, which is wherever wick is.
func nodeBeside(wick string) string { return wick + "-node" }

// deskBeside returns the desk's program, which is wherever wick is.
func deskBeside(wick string) string { return strings.TrimSuffix(wick, "wick") + "lanternpost-desk" }

func (c *planCmd) deskFile(i int) string {
	file := fmt.Sprintf("intake = \"intake-%[1]d.toml\"\ncertificate = \"desk-%[1]d.crt\"\ncertificate_key = \"desk-%[1]d.key\"\nlisten = %q\nkeep_days = %d\nfold_seconds = 1\n",
		i, above(c.Intake[i], deskPort), c.KeepDays)
	if c.Bucket == "" {
		return file + fmt.Sprintf("documents = %q\n[[mirror]]\ndocuments = %q\n", filepath.Join(c.Spool, "intake-0", "documents"), filepath.Join(c.Spool, mirrorName))
	}
	const table = "%s\nurl = \"http://%s/%s\"\nregion = \"here\"\ncredentials = \"bucket.key\"\n"
	return file + fmt.Sprintf(table, "[bucket]", c.Bucket, bucketName) + fmt.Sprintf(table, "[[mirror]]", c.Bucket, mirrorName)
}

func (c *planCmd) intakeKeys(name string, self int) string {
	var own string
	var peers []string
	for i, address := range c.Intake {
		address = strconv.Quote(above(address, clusterPort))
		if i == self {
			own = address
		} else if c.cellOf(i) == c.cellOf(self) && (c.Founders == 0 || i < c.Founders*c.Cells) {
			peers = append(peers, address)
		}
	}
	return fmt.Sprintf("key = %q\ndir = %q\ncluster = %s\npeers = [%s]\ncapacity = %d\ncell = %d\nno_archive = true\n",
		c.keyFile(self), filepath.Join(c.Spool, name, "spool"), own, strings.Join(peers, ", "), c.Capacity, c.cellOf(self)) + c.Settings
}

// recovery is how long the network and the cluster may take to work again once every fault is undone.
// It allows for a relay's probation after several strikes.
const recovery = 2 * time.Minute

type markCmd struct {
	Plan    string `required:"" help:"The folder that 'check plan' made."`
	Records string `required:""`
	Wick    string `default:"wick" help:"The wick program."`
	Node    string `default:"intake-0.toml" help:"The file in the plan with which to ask for the cluster's status."`
}

func (c *markCmd) Run(ctx context.Context) error {
	r, err := newRecorder(c.Records, process{Name: "mark"}, 0)
	if err != nil {
		return err
	}
	if err := c.await(ctx); err != nil {
		r.write(line{Kind: stuck, Text: err.Error()})
		return err
	}
	r.write(line{Kind: calm})
	return nil
}

// await waits until every intake node serves, and a packet gets through the network and back.
func (c *markCmd) await(ctx context.Context) (err error) {
	await(ctx, recovery, func() bool {
		err = c.serving()
		if err == nil {
			err = c.ping()
		}
		return err == nil
	})
	return err
}

func (c *markCmd) ping() error {
	return command(c.Wick, "ping", "--count=3", filepath.Join(c.Plan, "network.toml"))
}

func (c *markCmd) serving() error {
	return command(c.Wick, "cluster", "status", filepath.Join(c.Plan, c.Node))
}

// status returns what `wick cluster status` prints, whether or not all is well.
func (c *markCmd) status() string {
	out, _ := exec.Command(c.Wick, "cluster", "status", filepath.Join(c.Plan, c.Node)).CombinedOutput()
	return string(out)
}

// command runs a short-lived program, and puts what it printed in the error.
func command(name string, args ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err := child.Run(ctx, name, args...)
	return err
}
