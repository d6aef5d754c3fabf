# 694: a reply that comes after the last yes to voiding is erased unseen

**How it showed.** An editor replied just before a source said yes. The desk showed the reply as saved by the source, who never saw it.

**Cause.** The session takes replies until the newsroom has saved the voiding, and the folder is then erased. The desk's words are true, since they mean on the disk, read or not. But an editor may count on them.

**Why it stays.** [791](bug-791-a-reply-erased-unseen.md) shows what came before the yes. A voiding that has left cannot be taken back, and to show the reply would leave it on the screen of someone who has asked for all to be gone.

**Test.** `TestVoidingShowsAReplyThatCameAfterTheLastYes`, which is expected to fail.

**Found by** a tester of the source's program, on the real programs.

**Mended** with [permanent names](../device.md). A voiding names the last reply that was shown, and editors see later ones as not seen. `TestAReplyThatCameAfterTheLastYesIsShownOrElseNotCalledSaved`.
