//go:build !linux

package poller

import (
	"errors"
	"time"

	"example.org/wick/internal/network/link"
)

// A Poller needs Linux.
type Poller struct{}

// A Ticker needs Linux too.
type Ticker struct{}

var errNoPoller = errors.New("relays, gateways and intake nodes run only on Linux")

func New() (*Poller, error)                    { return nil, errNoPoller }
func (*Poller) Add(*link.Conn, Receiver) error { return errNoPoller }
func (*Poller) Poll() bool                     { return false }
func (*Poller) StartTick()                     {}
func (*Poller) Behind() time.Time              { return time.Time{} }
func (*Poller) Close()                         {}
func NewTicker(time.Duration) (*Ticker, error) { return nil, errNoPoller }
func (*Ticker) Wait()                          {}
func (*Ticker) Close()                         {}
