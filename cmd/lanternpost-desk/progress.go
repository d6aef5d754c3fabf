package main

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

// A progressBar is drawn in place on a terminal. Anywhere else it gives a line to each tenth.
type progressBar struct {
	what  string
	shown int // per cent
}

func (b *progressBar) set(done, total int) {
	const width = 20
	percent := 100 * done / max(total, 1)
	live := term.IsTerminal(int(os.Stderr.Fd()))
	if percent <= b.shown || !live && percent/10 == b.shown/10 {
		return
	}
	b.shown = percent
	end := "\n"
	if live && percent < 100 {
		end = "\r"
	}
	fmt.Fprintf(os.Stderr, "%s [%-*s] %3d%%%s", b.what, width, strings.Repeat("#", percent*width/100), percent, end)
}
