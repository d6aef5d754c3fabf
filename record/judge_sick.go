package main

// The judge of long faults: what must go on meanwhile, and who must say that something is wrong.

import (
	"slices"
	"strings"
)

const (
	lasting   = "lasting"    // the Arg of a long fault, which has no other beside it
	noPassage = "no passage" // the one during which nothing can arrive

	noticing = 45 // seconds in which a trouble must show, and its shards move
	arriving = 30 // in which something small must then arrive
)

func (c *court) longFaults() {
	for _, fault := range c.faults() {
		if fault.Arg != lasting {
			continue
		}
		for _, e := range c.events {
			if e.T0 > fault.T0+noticing && e.T < fault.T {
				c.duringLongFault(fault, e)
			}
		}
		for _, f := range c.files {
			if fault.Op != noPassage && f.id != "" {
				c.keepsMoving(fault, f)
			}
		}
	}
}

func (c *court) duringLongFault(fault, e *Event) {
	sick := slices.Contains(strings.Split(fault.Node, ","), e.Node)
	switch {
	case e.Op == "healthz" && (sick || fault.Op == noPassage):
		c.hold(e.Status != 200, "P93 /healthz was green on a desk that could not do its work", e, fault.Op)
	case e.Op == "status":
		c.hold(e.Err != "", "P93 wick cluster status succeeded, and a desk could not do its work", e, fault.Op)
	case e.Kind == "editor" && !sick && e.Op != "healthz":
		c.hold(e.Status < 500, "P94 a sound desk refused a request, long after another fell sick", e, fault.Op, e.Status, e.Err)
	}
}

// keepsMoving holds a source's messages, and the replies to it, to arriving before a long fault ends.
func (c *court) keepsMoving(fault *Event, f *file) {
	disturbed := slices.ContainsFunc(f.events, func(e *Event) bool {
		return e.Kind == "source" && e.T > fault.T0 && e.T0 < fault.T && e.Op != "send" && e.Op != "upload"
	})
	if disturbed || f.wiped(fault.T) || f.began("void", fault.T) {
		return
	}
	for _, e := range f.events {
		sent := e.Op == "send" && e.Err == "" || e.Op == "write" && e.good()
		if !sent || e.T0 < fault.T0 || e.T > fault.T-arriving {
			continue
		}
		kind, _ := kindOf(e.Toks[0])
		arrived := func(item Item) bool { return item.Tok == e.Toks[0] && (!item.Mine || item.State == saved) }
		shown := slices.ContainsFunc(f.events, func(o *Event) bool {
			return o.View != nil && o.T < fault.T && slices.ContainsFunc(o.View.Items, arrived)
		})
		c.hold(shown || kind == 'n', "P94 a message or a reply did not arrive while one desk was sick, or one site lost", e, fault.Op, e.Toks[0])
	}
}
