package main

import (
	"context"
	"fmt"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// open opens a conversation. While readerFile is there it does so as an app would: on the connections of a reader
// that the newsroom has answered. The judge has been told of an opening, so it sees a reader that stands still.
func (t *tipster) open(ctx context.Context, cfg lanternpost.Config) (_ *lanternpost.Conversation, err error) {
	if !t.clerk.told(readerFile) {
		return lanternpost.Open(ctx, t.plan.Address, cfg)
	}
	if t.reader == nil {
		device := cfg.Wick
		device.Dir = ""
		t.reader, err = lanternpost.OpenReader(ctx, t.plan.Address, device)
		if err != nil {
			return nil, err
		}
	}
	if !await(ctx, stallLimit, func() bool { return t.reader.Status().State == wick.Open }) {
		return nil, fmt.Errorf("the reader is not open: %+v", t.reader.Status())
	}
	t.clerk.write(line{Kind: reading})
	cfg.Wick = wick.Config{Dir: cfg.Wick.Dir, Key: cfg.Wick.Key, Trace: cfg.Wick.Trace}
	return t.reader.Open(ctx, cfg)
}
