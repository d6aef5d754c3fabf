# 791: a reply that came during the question about voiding was erased unseen

**How it showed.** The source was asked "Void your codename?". A reply came, and the desk showed it as saved by the source. The source said yes, and never saw it.

**Cause.** Neither that question nor its page shows the conversation.

**Fix.** The reply is shown, and the source chooses again. That happens once, or a newsroom could keep a codename alive by writing. A pipe is given the reply, and is not asked again.

**Tests.** `TestVoidingShowsAReplyThatCameDuringItsQuestion` and `TestVoidingFirstShowsAReplyThatCameDuringItsQuestion`, which fail without it. Both cases now pass on the real programs.

**Cost.** One more question. A reply that comes after the last yes is still erased with the rest: to show it would leave it on the screen of someone who has asked for all to be gone.

**Attacked** on the real programs, with a reply that is still on its way at the yes. That is [694](bug-694-a-reply-after-the-last-yes.md).

**Found by** a tester of the source's program, on the real programs.
