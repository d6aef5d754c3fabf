//go:build !linux

package link

import "errors"

// A Poller needs Linux. Sources do not use one.
type Poller struct{}

type polled struct{}

var errNoPoller = errors.New("relays, gateways and intake nodes run only on Linux")

func NewPoller() (*Poller, error)         { return nil, errNoPoller }
func (*Poller) Add(*Conn, Receiver) error { return errNoPoller }
func (*Poller) Poll() bool                { return false }
func (*Poller) Close()                    {}
func (*polled) write()                    {}
func (*polled) hangUp()                   {}
