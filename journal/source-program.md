# The source's program

**The page's secret is in its path.** Another user of the same computer can reach any loopback port, so
the page needs a secret. A cookie is the usual place, but browsers do not separate cookies by port: that
user's own server, once visited, would be sent it. So everything is served below a random path that dies
with the process. For the same reason no browser is started for the source: the address would be on a
command line, which every user can read.

**Live without JavaScript.** A page that refreshes itself wipes what is being typed. The thread is
therefore a frame, whose refresh asks for the version after its own, and the server answers when there is
one. The script, if there is one, fetches the same document and patches it in, which keeps the reader's
place and lets a screen reader announce replies. There is one template and one handler for both. The first
version lost a draft when the frame's Reconnect button reloaded the whole page; it now stays in the frame.

**The folder does not name the newsroom.** The conversation's secret is salted with the address, so the
address is needed before anything can be decrypted. Keeping it in the clear would tell whoever takes the
laptop whom the source wrote to; asking each time would mean noting 61 characters beside the codename. It
is sealed under a second stretch of the codename instead, which doubles the time to unlock (1.1 s in all on
a server's cores). That left the process at 548 MB. With each stretch handing its memory back, the peak is
279 MB and it rests at 28.

**A failed session is replaced beside the old one.** The simple way to reconnect is to erase and return by
codename. But if the newsroom has deleted the conversation, that destroys the only copy, and it always
destroys what had not been sent. So the new session gets a folder of its own, and one rename switches to it
once its history is back. Messages that the newsroom turns out not to have are offered again, not resent:
days may have passed, and someone else may have been using the codename.
A document's copy does go with the old folder, so the source is told to keep the original until the receipt.
The first guide said the opposite.

**A second try is a return first.** A source who gave up waiting may have begun the conversation without
knowing. Beginning it again failed the new session, with the alarming news that the codename had been used elsewhere.

**A document is inspected before it is sent, and never lies on disk in the clear.** `net/http` spills a large
form to a temporary file. The form is streamed instead into a file under a key that is only in memory. A
document of 520 MB took 3.7 s to stage and inspect, and 1.9 s more to put on its way.

**Metadata is searched for, not parsed.** See [metadata](metadata.md).
