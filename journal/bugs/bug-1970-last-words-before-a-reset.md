# 1970: what a side said before its reset was thrown away

**Found by** trying other tunnels' bug reports on the real programs.

**How it showed.** A server wrote a refusal and closed with the request unread, so its kernel reset. Directly the client read the refusal. Through Wick it read only the reset, in 21 of 22 tries.

**Cause.** On any error `splice` reset the stream, which dropped what it had read from the socket.

**Fix.** It reads the socket to its end, waits up to a minute for that to arrive, and then resets. The other end needed no change, since it acknowledges only what its own socket has taken.

**Test.** `TestWhatIsSaidBeforeAResetArrivesBeforeIt`, in both directions.

**Cost.** An upload that its client aborts goes on for up to that minute.
