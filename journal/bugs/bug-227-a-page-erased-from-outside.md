# 227: the page's program exited with 0 after another program had erased a document that was under way

**How it showed.** A document was on its way from the page when `lanternpost erase` was run. Ctrl-C then gave 0, and no word. Erasing on the page itself gave 1.

**Cause.** The fix for [273](bug-273-erased-with-a-tip-unsent.md) kept the answer to whether all had arrived only when the program erased its own folder. One that found its folder gone kept none, which reads as yes.

**Fix.** It then says that the conversation is erased, or locked, and exits with 1, as `chat` already did.

**Test.** `TestErasingLocksAProgramThatHasNoTabOpen`, which now looks at how it stops.

**Cost.** It exits with 1 even if all had arrived, since with its folder gone it cannot tell.

**Found by** a tester of the fix for 273, on the real programs.
