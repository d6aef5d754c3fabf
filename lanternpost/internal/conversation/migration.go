package conversation

// Package migrate files what earlier sessions had acknowledged, outside any step. It needs these two.

import (
	"time"

	"example.org/wick/lanternpost"
)

// Mask returns the Day and the Hour of the run at a position.
func (h *Head) Mask(position int, t time.Time) (days int, hour int64) { return h.mask(position, t) }

// Judge returns the verdict on a document whose bytes have all been sealed.
func (d *Document) Judge() lanternpost.Verdict { return d.verdict() }
