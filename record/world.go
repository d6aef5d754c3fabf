package main

// The machines. Each is a network namespace with one process, and the recorder's own namespace is their router.
// They are set up by `wick network init`, as the manual says.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"filippo.io/age"

	"example.org/wick/internal/base/when"
)

const router = "10.7.255.254"

type node struct {
	name, role, ip string
	cell           int
	etc            string
	busy           sync.Mutex // held by a fault
	folder         when.Mutex // held by a backup, which writes in the spool's folder, and by a fault that swaps that

	mu   sync.Mutex
	task *task // nil while it is meant to be down
	done chan struct{}
}

type world struct {
	shape
	dir, address, network string
	identity              *age.X25519Identity
	enroller              *program
	enrolment             string // the public half of the enroller's key
	bucket                *bucket
	nodes, desks          []*node
	homes                 []*node                  // the sources' machines
	sealing               atomic.Bool              // the root has signed keys for that
	backedUp, restored    atomic.Bool              // by a disaster; the second only if the archive has survived
	stale                 atomic.Bool              // a disaster has taken the archives too
	lingering             sync.WaitGroup           // the devices that sources have left running
	story                 func(*storm, *rand.Rand) // if set, it plays beside the drawn faults, and the storm waits for it
}

// sh runs a command that must succeed.
func sh(dir string, args ...string) string {
	args = inRelease(earlier.Load(), args)
	cmd := exec.Command(args[0], args[1:]...)
	var out, complaint bytes.Buffer
	cmd.Dir = dir
	cmd.Stdout = &out
	cmd.Stderr = &complaint
	if err := machines.execute(context.Background(), cmd); err != nil {
		must(fmt.Errorf("%v: %w: %s%s", args, err, &out, &complaint))
	}
	return strings.TrimSpace(out.String())
}

func (n *node) command(ctx context.Context, args ...string) *exec.Cmd {
	return n.exactly(ctx, inRelease(earlier.Load(), args)...)
}

func (n *node) exactly(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "ip", append([]string{"netns", "exec", n.name}, args...)...)
	cmd.Dir = n.etc
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4", "ALL_PROXY=", "all_proxy=")
	cmd.WaitDelay = time.Second
	return cmd
}

// operate runs an operator's command on a machine.
func (n *node) operate(seconds int, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(seconds)*time.Second)
	defer cancel()
	cmd := n.command(ctx, args...)
	var out bytes.Buffer
	cmd.Stdout = &out
	cmd.Stderr = &out
	err := machines.execute(ctx, cmd)
	return out.String(), err
}

func (n *node) spool() string { return filepath.Join(n.etc, "..", "spool") }

func (w *world) log(name string) *os.File {
	file, err := os.OpenFile(filepath.Join(w.dir, "logs", name), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	return file
}

// start runs a node, and again a second after it stops by itself, as its unit would.
func (w *world) start(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	w.launch(n)
}

func (w *world) launch(n *node) {
	role, _, _ := strings.Cut(n.role, ":")
	cmd := n.command(context.Background(), "wick-node", role, role+".toml")
	if role == "desk" {
		cmd = n.command(context.Background(), "lanternpost-desk", "run", "desk.toml")
		cmd.Env = append(cmd.Env, "GODEBUG=clobberfree=1")
	}
	log := w.log(n.name)
	defer log.Close()
	fmt.Fprintf(log, "--- started at %.1f\n", now())
	cmd.Stdout = log
	cmd.Stderr = log
	task := machines.spawn(cmd)
	done := make(chan struct{})
	n.task = task
	n.done = done
	go func() {
		status := task.wait()
		n.mu.Lock()
		if n.task == task {
			note(Event{Kind: "exit", Op: "by itself", Node: n.name, Status: status, Err: w.lastLine(n.name)})
		}
		n.mu.Unlock()
		close(done)
		sleep(1)
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.task == task {
			w.launch(n)
		}
	}()
}

func (w *world) lastLine(name string) string {
	text, _ := os.ReadFile(filepath.Join(w.dir, "logs", name))
	text = bytes.TrimSpace(text)
	return string(text[bytes.LastIndexByte(text, '\n')+1:])
}

func (n *node) signal(s syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.task != nil {
		n.task.signal(s)
	}
}

// stop ends nodes together, with SIGKILL or SIGTERM.
func (w *world) stop(s syscall.Signal, nodes ...*node) {
	each(nodes, func(n *node) {
		n.mu.Lock()
		task := n.task
		done := n.done
		n.task = nil
		n.mu.Unlock()
		if task == nil {
			return
		}
		e := Event{Kind: "exit", Op: "asked", Node: n.name, T0: now()}
		task.signal(s)
		select {
		case <-done:
		case <-time.After(40 * time.Second):
			e.Op = "hung"
			task.signal(syscall.SIGQUIT) // for the stacks
			<-done
		}
		e.Status = task.wait()
		if s == syscall.SIGTERM {
			e.Err = w.lastLine(n.name)
			note(e)
		}
	})
}

func each[T any](all []T, fn func(T)) {
	var wg sync.WaitGroup
	for _, one := range all {
		wg.Go(func() { fn(one) })
	}
	wg.Wait()
}

func (w *world) those(fn func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !fn(n) })
}

func (w *world) role(role string) []*node {
	return w.those(func(n *node) bool { return strings.HasPrefix(n.role, role) })
}

func (w *world) cell(c int) []*node {
	return w.those(func(n *node) bool { return n.role == "desk" && n.cell == c })
}

func ip(script string, namespace ...string) {
	cmd := exec.Command("ip", append(namespace, "-batch", "-")...)
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		must(fmt.Errorf("ip: %w: %s", err, out))
	}
}

func (w *world) machine(name, role string, cell int) *node {
	number := len(w.nodes) + len(w.homes) + 1
	n := &node{name: name, role: role, cell: cell, ip: fmt.Sprintf("10.7.%d.1", number), etc: w.dir}
	ip(fmt.Sprintf("netns add %[1]s\nlink add v%[2]d type veth peer name eth0 netns %[1]s\naddr add %[4]s/32 dev v%[2]d\nlink set v%[2]d up\nroute add %[3]s/32 dev v%[2]d\n", name, number, n.ip, router))
	ip(fmt.Sprintf("link set lo up\naddr add %s/32 dev eth0\nlink set eth0 up\nroute add default via %s dev eth0 onlink\n", n.ip, router), "-n", name)
	if role == "" {
		w.homes = append(w.homes, n)
	} else {
		w.nodes = append(w.nodes, n)
	}
	return n
}

var cuts struct {
	sync.Mutex
	count int
}

func (namespaces) cut(these, those []*node) (mend func()) {
	cuts.Lock()
	defer cuts.Unlock()
	cuts.count++
	var rules string
	for _, a := range these {
		for _, b := range those {
			if !slices.Contains(these, b) {
				rules += fmt.Sprintf("rule add from %[1]s to %[2]s blackhole pref %[3]d\nrule add from %[2]s to %[1]s blackhole pref %[3]d\n", a.ip, b.ip, cuts.count)
			}
		}
	}
	ip(rules)
	return func() { ip(strings.ReplaceAll(rules, "rule add", "rule del")) }
}

func write(path, text string) {
	must(os.MkdirAll(filepath.Dir(path), 0o700))
	must(os.WriteFile(path, []byte(text), 0o600))
}

func hostList(nodes []*node) string {
	var ips []string
	for _, n := range nodes {
		ips = append(ips, `"`+n.ip+`"`)
	}
	return "[" + strings.Join(ips, ", ") + "]"
}

func (namespaces) build(w *world) {
	// Each program has a mount namespace of its own, which must follow this run's when the archive's folder is unmounted.
	must(syscall.Mount("none", "/", "", syscall.MS_SHARED|syscall.MS_REC, ""))
	must(syscall.Mount("none", "/run", "tmpfs", 0, "")) // in this run's own mount namespace, for `ip netns`
	ip("link set lo up\naddr add " + router + "/32 dev lo\n")
	must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	must(os.MkdirAll(filepath.Join(w.dir, "logs"), 0o755))
	for i := range 3 {
		w.machine(fmt.Sprint("authority", i), "authority", 0)
		w.machine(fmt.Sprint("gateway", i), "gateway", 0)
		w.machine(fmt.Sprintf("relay%da", i+1), fmt.Sprint("relay:", i+1), 0)
		w.machine(fmt.Sprintf("relay%db", i+1), fmt.Sprint("relay:", i+1), 0)
		w.machine(fmt.Sprint("home", i), "", 0)
	}
	for c := range w.cells {
		for i := range w.nodesPerCell {
			w.desks = append(w.desks, w.machine(fmt.Sprintf("desk%d%c", c, 'a'+i), "desk", c))
		}
	}
	w.bucket = &bucket{dir: filepath.Join(w.dir, "archive")}
	// This switch shows what the imitation of a bucket cannot; the gain was not measured. It is off because it needs a server. Use it
	// after a change to the bucket's client. See journal/folding.md.
	if script := os.Getenv("BUCKET_SERVER"); script != "" {
		w.startRealServer(script)
	}
	listener, err := net.Listen("tcp", router+":9000")
	must(err)
	go http.Serve(listener, w.bucket)

	settings := "web = false\n[intake]\ndir = \"../spool\"\n"
	if w.sited {
		settings = strings.Replace(settings, "[intake]", w.siteList()+"[intake]", 1)
	}
	if w.admit > 0 {
		settings += fmt.Sprintf("admit = %d\n", w.admit)
	}
	settings += "[desk]\nkeep_days = 180\n"
	if w.fold > 0 {
		settings += fmt.Sprintf("fold_seconds = %d\n", w.fold)
	}
	if w.archive == "folder" {
		must(os.Symlink(w.dir, "/run/record")) // hosts.toml takes no folder under /tmp, which a desk's unit would hide
	}
	if w.oneArchive {
		settings += "one_archive = true\n"
	}
	if w.archive == "folder" {
		settings += w.archiveKeys(bucketNames[0])
	} else {
		settings += "[desk.bucket]\n" + w.archiveKeys(bucketNames[0])
	}
	if !w.oneArchive && !w.upgrades { // an earlier release knows of no mirror
		settings += "[[desk.mirror]]\n" + w.archiveKeys(bucketNames[1])
	}
	if w.chores {
		settings += w.remindersTo()
	}
	folder := func(cell int) string { return filepath.Join(w.dir, fmt.Sprint("cell", cell)) }
	main := folder(0)
	root := filepath.Join(w.dir, "root.key")
	w.network = filepath.Join(main, "network.toml")
	hosts := fmt.Sprintf("authorities = %s\nlayer1 = %s\nlayer2 = %s\nlayer3 = %s\ngateways = %s\ndesks = %s\nhold = \"450ms\"\n%s", hostList(w.role("authority")),
		hostList(w.role("relay:1")), hostList(w.role("relay:2")), hostList(w.role("relay:3")), hostList(w.role("gateway")), hostList(w.cell(0)), settings)
	w.identity, err = age.GenerateX25519Identity()
	must(err)
	sh(w.dir, "wick", "keygen", "--service", root)
	switch {
	case w.sealed:
		w.signMasthead(w.makeKeys())
	case w.upgrades && !w.recent:
		w.signMasthead("")
	default:
		w.signMasthead("unsealed_messages = true\n")
	}
	for c := range w.cells {
		write(filepath.Join(folder(c), "desk-files", "bucket.key"), "access\nsecret\n")
		if c > 0 {
			write(filepath.Join(folder(c), "hosts.toml"), fmt.Sprintf("cell = %d\ndesks = %s\n%s", c, hostList(w.cell(c)), settings))
			sh(main, "cp", w.network, folder(c))
			sh(main, "wick", "network", "join", filepath.Join(folder(c), "hosts.toml"), "--root", root)
			hosts += "\n" + sh(folder(c), "cat", "stanza.toml") + "\n"
		}
		write(filepath.Join(main, "hosts.toml"), hosts)
		sh(main, "wick", "network", "init", "--root", root)
	}
	each(w.nodes, func(n *node) {
		n.etc = filepath.Join(folder(n.cell), "machines", n.ip, "etc")
		if n.role == "desk" {
			sh(n.etc, "lanternpost-desk", "certificate", "desk.toml")
			sh(n.etc, "ip", "netns", "exec", n.name, "wick", "cluster", "create", "intake.toml")
		}
	})
	w.address = sh(w.desks[0].etc, "lanternpost-desk", "address", "desk.toml")
}

func (w *world) archiveKeys(name string) string {
	if w.archive == "folder" {
		return fmt.Sprintf("documents = \"/run/record/archive/%s\"\n", name)
	}
	return fmt.Sprintf("url = \"http://%s:9000/%s\"\nregion = \"here\"\ncredentials = \"bucket.key\"\n", router, name)
}

// open builds the machines, and starts them all.
func (w *world) open() {
	machines.build(w)
	each(w.nodes, w.start)
	if !within(90, w.well) {
		must(fmt.Errorf("the desks did not start: %s", w.lastLine(w.desks[0].name)))
	}
}

// signMasthead has the root sign one with some more lines, and write it to the nodes' key file if that is named.
func (w *world) signMasthead(lines string, nodes ...string) {
	write(filepath.Join(w.dir, "masthead.toml"), fmt.Sprintf("name = \"The Record\"\nno_spare_key = true\nrecipients = [%q]\n%s", w.identity.Recipient(), lines))
	sh(w.dir, append([]string{"lanternpost-desk", "masthead", "masthead.toml", "root.key"}, nodes...)...)
}

// well reports whether the operator's status succeeds, and every desk says that it is healthy.
func (w *world) well() bool {
	mending := false
	for _, n := range w.desks {
		e := health(n, false)
		if w.losesArchives && tellsOfAMend(e) {
			mending = true
		} else if e.Status != 200 {
			return false
		}
	}
	said, err := w.desks[0].operate(15, "wick", "cluster", "status", "intake.toml")
	if err != nil && mending && statusTellsOnlyOfAMend(said) {
		_, err = w.desks[0].operate(15, "wick", "cluster", "status", "--serving", "intake.toml")
	}
	return err == nil
}
