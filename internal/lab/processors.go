package lab

// Sources take more processors than the nodes do. On one machine with them, a slow desk could not be told from a slow lab.
// So a machine can be parted in two when the warm-up ends. Until then all may use all of it, since openings want the most.

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

// cpusVariable, if it is set, says how many processors the sources get to themselves. It is off until its effect on
// a full-size run has been measured. Set it to tell which side is short. See journal/a-million.md.
const cpusVariable = "WICK_LAB_SOURCE_CPUS"

// isLabs reports whether a process stands for users, whose machines are no part of the network.
func (p Process) isLabs() bool { return p.Role() == scenario.Source || p.Role() == scenario.Editor }

// partCPUs divides the processors that a host is allowed. asked is the value of cpusVariable.
func (l *Layout) partCPUs(host int, allowed []int, asked string) (record.CPUs, error) {
	var hasNodes, hasSources bool
	for _, p := range l.Processes {
		hasNodes = hasNodes || p.Host == host && !p.isLabs()
		hasSources = hasSources || p.Host == host && p.Role() == scenario.Source
	}
	if !hasNodes {
		return record.CPUs{Lab: allowed}, nil
	}
	own := 0
	if hasSources && asked != "" {
		var err error
		own, err = strconv.Atoi(asked)
		if err != nil || own < 0 || own >= max(len(allowed), 1) {
			return record.CPUs{}, fmt.Errorf("%s is %q; give a number below %d, which is how many processors there are", cpusVariable, asked, len(allowed))
		}
	}
	rest := len(allowed) - own
	return record.CPUs{Nodes: slices.Clip(allowed[:rest]), Lab: allowed[rest:]}, nil
}

func (l *Layout) cpusOf(host int) (record.CPUs, error) {
	return l.partCPUs(host, allowedCPUs(), os.Getenv(cpusVariable))
}

// keepToCPUs moves the process to its part of the machine when the warm-up ends. Editors stay with the nodes,
// since every reply waits for them, and they take little.
func (p *process) keepToCPUs(ctx context.Context) {
	cpus, _ := p.layout.cpusOf(p.self.Host) // the host has refused a bad setting
	if len(cpus.Nodes) == 0 || len(cpus.Lab) == 0 || !sleepUntil(ctx, p.zero) {
		return
	}
	own := cpus.Nodes
	if p.self.Role() == scenario.Source {
		own = cpus.Lab
	}
	if err := keepTo(own); err != nil {
		slog.Error("it cannot keep to its processors", "error", err)
	}
}
