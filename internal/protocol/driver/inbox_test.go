package driver

import "testing"

// The intake counts a packet against its memory until it is released: no sooner, and exactly once.
func TestEachLetterIsReleasedOnce(t *testing.T) {
	var in inbox
	held := 0
	put := func() {
		held++
		in.put(letter{release: func() { held-- }})
	}
	for range maxInbox + 10 {
		put()
	}
	if held != maxInbox {
		t.Errorf("a full inbox holds %d letters, and %d count", maxInbox, held)
	}
	in.shut()
	put()
	if held != 0 {
		t.Errorf("%d letters count after the inbox was shut", held)
	}
}

// Post puts, and only then claims. A pass that ends in between must leave the letter for the next.
func TestALetterWaitsForItsPass(t *testing.T) {
	var in inbox
	in.claim()
	in.take()
	in.put(letter{})
	if _, due := in.take(); due {
		t.Error("a pass is due that nobody asked for")
	}
	if !in.claim() {
		t.Fatal("nobody is left to run the pass")
	}
	if letters, _ := in.take(); len(letters) != 1 {
		t.Error("the letter was lost")
	}
}
