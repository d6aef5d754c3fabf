# 1322: typing on sends a reply twice

**Found by** the test of the fixes to editors' acts.

**How it showed.** A reply's answer was lost while its editor typed on. The next Ctrl-Enter sent the whole box, and the source got the first sentence twice.

**The cause.** `desk.js` forgot at a failure what it had sent, and the desk knows a repeat by its id and its text.

**The fix.** The draft keeps the text that got no answer. While the box begins with that, it is repeated alone, and the rest follows as another message.

**The test.** `lanternpost/browsertest/drafts.test.js`.

**The cost.** Words added after a failed send make a second message.

**The fix brought a bug,** which its tester found. After an unanswered "No", a new reply "No need to come" went as "need to come". The page now forgets the unanswered text once the box no longer begins with it, and the same browser test shows that.
So an editor who deletes and retypes the text, and then adds to it, sends those words again.
