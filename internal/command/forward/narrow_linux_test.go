package forward

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
)

// nginx gives up on a connection that it cannot write to for a minute. A stream among eight takes some 300 KB in that time.
func TestAServerMayWriteAgainOnceALittleIsRead(t *testing.T) {
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer ln.Close()
	must.Succeed(t, control(ln.(*net.TCPListener), func(fd int) error { // how far BBR grows a buffer depends on timing
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}))
	servers := must.Get(ParseServers(t.Context(), Settings{[]string{ln.Addr().String()}, true, true}))(t)
	reader := must.Get(servers.Dial(t.Context(), 0))(t)
	defer reader.Close()
	server := must.Get(ln.Accept())(t)
	defer server.Close()

	// A stream's first window is taken at once, which is what makes buffers grow.
	const window = 12 << 20
	go server.Write(make([]byte, window))
	must.Get(io.CopyN(io.Discard, reader, window))(t)

	must.Get(server.(*net.TCPConn).SyscallConn())(t).Control(func(fd uintptr) {
		writable := func(millis int) bool {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, millis)
			return ready > 0
		}
		for writable(100) {
			for err := error(nil); err == nil; {
				_, err = unix.Write(int(fd), make([]byte, 64<<10))
			}
		}
		const step = 32 << 10
		for read := 0; !writable(250); read += step {
			if read > 300_000 {
				t.Fatalf("after %d bytes were read, the server still cannot write", read)
			}
			must.Get(io.CopyN(io.Discard, reader, step))(t)
		}
	})
}
