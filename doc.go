// Package wick is the source's end of Wick: an anonymous two-way session with a service, over a
// mix network. The service's end is package [example.org/wick/intake], which hands out the same
// [Session], [Stream] and [Tx]. Their methods are in package [example.org/wick/api].
//
//	network, err := wick.LoadNetwork("network.toml")
//	address, err := wick.ParseAddress("wick1...")
//	session, err := wick.Dial(ctx, address, wick.Config{Network: network, Dir: dir, Key: key})
//	defer session.Close()
//
//	stream, err := session.OpenStream(ctx, wick.Interactive)
//	fmt.Fprintln(stream, "hello")
//	stream.CloseWrite()
//	err = stream.WaitSaved(ctx) // the service has it on disk
//	io.Copy(os.Stdout, stream)
//
// A session carries many streams, and each is a [net.Conn]. A stream delivers its bytes exactly
// once and in order, or the session fails with an error that wraps [ErrFailed]. Bytes are
// acknowledged only when the receiver has them on disk. The service is never told where the source
// is; docs/threat-model.md says what a hostile one can infer. A session outlives its process: a
// source keeps it in an encrypted folder, and may be away for days.
//
// # Keeping your place across a crash
//
// Wick resumes by itself. An application that only calls Read and Write cannot, because it may die
// between a call and its own note of that call: it would read the same bytes again, or not know
// whether it had written. [api.Session.Update] closes that gap. It makes stream operations and the
// application's own notes, called records, one atomic and durable step:
//
//   - To send, call [api.Tx.Write] and note that you did with [api.Tx.Put] in the same Update. After a
//     crash both have happened, or neither.
//   - To receive, [api.Tx.Peek] at the bytes, store what they mean with [api.Tx.Put], and [api.Tx.Release]
//     them in the same Update. Bytes that were not released are there again after a crash.
//   - If the bytes belong somewhere else, such as a file, write them at their offset in the stream,
//     [api.StreamStatus.Released], sync the file, and only then release them. Doing so twice is harmless.
//   - Keep the [StreamID] in a record, and get the stream back with [api.Session.Stream].
//
// A [Handler] is such a step that Wick runs for you whenever there is news.
//
// Keep nothing in memory that the records cannot rebuild, and a crash needs no code of its own.
// Wick is written the same way: [api.Session.Close] saves nothing, because nothing is left to save.
package wick
