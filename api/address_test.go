package api

import (
	"errors"
	"strings"
	"testing"
)

func TestAnAddressOfALaterVersionIsNoMistake(t *testing.T) {
	later := strings.Replace(Address{1}.String(), "wick1", "wick2", 1)
	if _, err := ParseAddress(later); !errors.Is(err, ErrNewer) {
		t.Error(err)
	}
}
