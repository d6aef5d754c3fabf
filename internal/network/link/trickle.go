package link

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

func Knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

var finePiece = int(Knob("T_PIECE", 0))

type Uplink struct {
	turn      chan struct{}
	uploading atomic.Bool
}

func NewUplink() *Uplink               { return &Uplink{turn: make(chan struct{}, 1)} }
func (u *Uplink) SetUploading(on bool) { u.uploading.Store(on && finePiece > 0) }
func (u *Uplink) fine() bool           { return u != nil && u.uploading.Load() }
func (u *Uplink) await() {
	u.turn <- struct{}{}
	time.Sleep(time.Millisecond)
	<-u.turn
}
func (c *Conn) Share(u *Uplink) { c.socket.uplink = u }
