package editor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
)

func (l *laptop) copies() []string { return must.Get(filepath.Glob(l.dir + "/outbox/*"))(l.t) }

func (l *laptop) isTold(words string) {
	l.t.Helper()
	l.awaits("the inbox says "+words, func() bool {
		page, _ := l.program.List(l.context(), screens.ListRequest{})
		return strings.Contains(fmt.Sprint(page.Warnings, page.News), words)
	})
}

// cutOff has a desk get half of each file, or else file it and give no answer.
func (l *laptop) cutOff(filed bool) {
	l.desks.submit.Store(new(func(ctx context.Context, s screens.Submission) ([]int, error) {
		if whole := s.Content; !filed {
			s.Content = func() io.Reader {
				return io.MultiReader(io.LimitReader(whole(), format.PartSize+1), iotest.ErrReader(io.ErrUnexpectedEOF))
			}
		}
		l.desks.Desks.Submit(ctx, s)
		return nil, errSilent
	}))
}

// heldUp returns a laptop whose file is in its outbox.
func heldUp(t *testing.T, content []byte, filed bool) (*laptop, *rig.Source) {
	w := unsealedOn(t, rig.StartThin)
	mara := w.enrolling()
	s := w.Begin()
	w.say(s, "hello")
	mara.reads(s, "hello")
	mara.cutOff(filed)
	for range 2 {
		if status, answer := mara.attach(s, "as_is=true&id=one", "draft.pdf", content); status != 503 || !bytes.Contains(answer, []byte("goes by itself")) {
			t.Fatalf("a file that is cut off gives %d %s", status, answer)
		}
	}
	mara.isTold(`"draft.pdf" is still on its way`)
	if copies := mara.copies(); len(copies) != 1 || bytes.Contains(must.Get(os.ReadFile(copies[0]))(t), content[:16]) {
		t.Fatalf("the outbox has %q, or the file in the clear", copies)
	}
	return mara, s
}

func TestAFileGoesOnByItselfAfterEitherEndStops(t *testing.T) {
	for _, filed := range []bool{false, true} {
		for _, end := range []string{"program", "desk"} {
			t.Run(fmt.Sprint(end, " filed ", filed), func(t *testing.T) {
				virtual.Test(t, func(t *testing.T) {
					content := noise(2*format.PartSize + 7)
					mara, s := heldUp(t, content, filed)
					if end == "program" {
						mara.stop()
						must.Succeed(t, os.WriteFile(mara.dir+"/outbox/.half-written", nil, 0o600))
						mara.start()
						mara.awaitReady().call(200, "GET", "/api/conversations", nil) // which is a sign-in
						mara.isTold(`"draft.pdf" is still on its way`)
					} else {
						mara.Restart(0)
						mara.startDesk()
					}
					mara.desks.submit.Store(nil)
					mara.isTold("has now reached the desks")
					mara.reads(s, "hello", "draft.pdf")
					if got := mara.call(200, "GET", path(s)+"/documents/1", nil); !bytes.Equal(got, content) {
						t.Error("the desks have other bytes")
					}
					mara.awaits("the outbox is empty", func() bool { return len(mara.copies()) == 0 })
				})
			})
		}
	}
}

func TestAFileThatCanNoLongerGoIsGivenUpWithItsReason(t *testing.T) {
	for reason, spoil := range map[string]func(*laptop, *rig.Source){
		"was refused": func(l *laptop, s *rig.Source) { l.call(204, "DELETE", path(s)+"?version="+l.version(s), nil) },
		"damaged":     func(l *laptop, _ *rig.Source) { must.Succeed(l.t, os.Truncate(l.copies()[0], 99)) },
	} {
		t.Run(reason, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				mara, s := heldUp(t, noise(2*format.PartSize), false)
				spoil(mara, s)
				if reason == "was refused" {
					mara.desks.submit.Store(nil)
				}
				mara.isTold(reason)
				mara.awaits("the outbox is empty", func() bool { return len(mara.copies()) == 0 })
			})
		})
	}
}
