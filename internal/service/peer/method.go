// Package peer is the one way in which a service's nodes call each other, within a cell or between
// cells, and in which an operator's command calls them.
//
// A call is one HTTP request inside TLS 1.3. Its path names a [Method] and that method's version, its
// body is the method's request, and its answer is the method's answer or a numbered [Error]. There is
// no other envelope, but for a ticket in its headers, unless the call is in a pipeline.
// Only holders of a cell's key can call its nodes.
//
//	method.go   typed methods, and how their values are encoded
//	error.go    the numbered errors
//	mux.go      the side that answers
//	client.go   the side that asks, and the connections
//	pipeline.go many calls in one request, as frames.go has them
//	remote.go   asking whichever node of a cell is alive
//	ticket.go   keeping a late copy of a call from being served
package peer

import (
	"context"
	"encoding"
	"encoding/json"
	"io"
)

// MaxBody bounds a request and its answer. It is twice the largest commit.
const MaxBody = 16 << 20

// A Method is a name that ends in a version, such as "wick.report/1", with the types of its request and
// its answer. A change that an older node would misread takes a new version, and nodes serve both
// unless it comes with a new [Level].
type Method[In, Out any] string

// Reserved begins the names of Wick's own methods, and of none of a service's.
const Reserved = "wick."

// None is a request or an answer that has nothing to say.
type None = struct{}

// A Send takes an encoded request to some node, and returns its encoded answer.
type Send func(ctx context.Context, method string, request []byte) ([]byte, error)

// Ask makes a call. If the node answered with a failure, the error is an [*Error].
func (m Method[In, Out]) Ask(ctx context.Context, send Send, in In) (out Out, err error) {
	request, err := Append(nil, in)
	if err != nil {
		return out, err
	}
	if len(request) > MaxBody {
		return out, ErrTooLarge
	}
	answer, err := send(ctx, string(m), request)
	if err != nil {
		return out, err
	}
	return Parse[Out](answer)
}

// Serve has mux answer the method, on a goroutine for each call.
func (m Method[In, Out]) Serve(mux *Mux, answer func(context.Context, In) (Out, error)) {
	mux.methods.Store(string(m), handler(func(ctx context.Context, request []byte) ([]byte, error) {
		in, err := Parse[In](request)
		if err != nil {
			return nil, err
		}
		out, err := answer(ctx, in)
		if err != nil {
			return nil, err
		}
		return Append(nil, out)
	}))
}

// A Stream is a method whose request or answer is too long to hold in memory, or has no end.
type Stream string

// Serve has mux answer the stream. Once answer has written something, its error can only cut the answer short.
func (s Stream) Serve(mux *Mux, answer func(ctx context.Context, w io.Writer, request io.Reader) error) {
	mux.methods.Store(string(s), streamHandler(answer))
}

// binaryValue is a value with an encoding of its own.
type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// Append encodes a value. Bytes go as they are, and a type with AppendBinary and UnmarshalBinary as
// those say: that is for calls on the path of a packet or a reply. All else is JSON.
func Append[T any](b []byte, value T) ([]byte, error) {
	switch v := any(&value).(type) {
	case *None:
		return b, nil
	case *[]byte:
		if b == nil {
			return *v, nil
		}
		return append(b, *v...), nil
	case binaryValue:
		return v.AppendBinary(b)
	}
	text, err := json.Marshal(value)
	return append(b, text...), err
}

// Parse is the reverse of [Append]. The value may point into b.
func Parse[T any](b []byte) (value T, err error) {
	switch v := any(&value).(type) {
	case *None:
	case *[]byte:
		*v = b
	case binaryValue:
		err = v.UnmarshalBinary(b)
	default:
		err = json.Unmarshal(b, v)
	}
	return value, err
}
