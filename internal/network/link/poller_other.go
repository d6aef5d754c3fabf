//go:build !linux

package link

import (
	"errors"
	"time"
)

// A Poller needs Linux. Sources do not use one.
type Poller struct{}

// A Ticker needs Linux too.
type Ticker struct{}

type polled struct{}

var errNoPoller = errors.New("relays, gateways and intake nodes run only on Linux")

func NewPoller() (*Poller, error)              { return nil, errNoPoller }
func (*Poller) Add(*Conn, Receiver) error      { return errNoPoller }
func (*Poller) Poll() bool                     { return false }
func (*Poller) Close()                         {}
func NewTicker(time.Duration) (*Ticker, error) { return nil, errNoPoller }
func (*Ticker) Wait()                          {}
func (*Ticker) Close()                         {}
func (*polled) write()                         {}
func (*polled) hangUp()                        {}
