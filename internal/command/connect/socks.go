package connect

// This file is the server's side of SOCKS5's opening (RFC 1928), for CONNECT to a name. It reads
// no byte beyond the request, and leaves the socket to splice, which alone keeps resets and receipts.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"example.org/wick"
)

const (
	socksVersion = 5
	noPassword   = 0
	noMethod     = 0xff
	connectVerb  = 1

	byIPv4 = 1
	byName = 3
	byIPv6 = 4
)

// An answer is SOCKS5's reply to a request.
type answer byte

const (
	granted     answer = 0
	failed      answer = 1
	notAllowed  answer = 2
	unreachable answer = 4
	unknownVerb answer = 7
	unknownForm answer = 8
)

func (a answer) reply() []byte { return []byte{socksVersion, byte(a), 0, byIPv4, 0, 0, 0, 0, 0, 0} }

// send is for a refusal, after which it does not matter whether the client is there.
func (a answer) send(w io.Writer) { w.Write(a.reply()) }

// What a client can get wrong. None repeats the name that it asked for, since a browser asks for many.
var (
	errNotSOCKS = errors.New("it does not speak SOCKS5: set its proxy to socks5h://, or give wick-connect a service's address")
	errPassword = errors.New("it insists on a password, and this proxy takes none")
	errVerb     = errors.New("it asks for UDP or for a listener, and Wick carries only outgoing TCP")
	errNumber   = errors.New("it asks for an IP address: have it leave names to the proxy, as socks5h:// does")
	errName     = errors.New("it asks for a name that is no wick1 address, which was not looked up")
)

// A request is where a client wants to go.
type request struct {
	address wick.Address
	port    uint16
}

// readRequest answers the client only if it refuses it.
func readRequest(conn io.ReadWriter) (request, error) {
	var cut error
	read := func(n byte) []byte {
		b := make([]byte, n)
		if cut == nil {
			_, cut = io.ReadFull(conn, b)
		}
		return b
	}
	refuse := func(a answer, why error) (request, error) {
		if cut != nil {
			return request{}, errUnfinished
		}
		a.send(conn)
		return request{}, why
	}

	if version := read(1)[0]; cut == nil && version != socksVersion {
		return request{}, errNotSOCKS
	}
	if methods := read(read(1)[0]); cut == nil && !bytes.Contains(methods, []byte{noPassword}) {
		conn.Write([]byte{socksVersion, noMethod})
		return request{}, errPassword
	}
	if cut == nil {
		conn.Write([]byte{socksVersion, noPassword})
	}

	head := read(4)
	verb := head[1]
	form := head[3]
	var host []byte
	switch {
	case head[0] != socksVersion:
		return refuse(failed, errNotSOCKS)
	case form == byName:
		host = read(read(1)[0])
	case form == byIPv4:
		read(4)
	case form == byIPv6:
		read(16)
	default:
		return refuse(unknownForm, errNotSOCKS)
	}
	port := binary.BigEndian.Uint16(read(2))
	address, err := wick.ParseAddress(strings.TrimSuffix(string(host), "."))
	switch {
	case verb != connectVerb:
		return refuse(unknownVerb, errVerb)
	case form != byName:
		return refuse(notAllowed, errNumber)
	case !bytes.HasPrefix(bytes.ToLower(host), []byte("wick1")):
		return refuse(notAllowed, errName)
	case err != nil || cut != nil:
		return refuse(unreachable, fmt.Errorf("it names no service: %w", err))
	}
	return request{address, port}, nil
}

// errUnfinished is no news: browsers connect in advance, and monitors to see that the port is open.
var errUnfinished = errors.New("it left before it had asked for anything")
