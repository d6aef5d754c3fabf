# K52: an administrator can take over an account

**Found by** reading the manual.

**How it showed.** An invitation for a name that is held replaces its secrets. In an unsealed newsroom that gives its restricted conversations. The audit log has it, and the true editor is signed out.

**Cause.** An editor who has lost both factors has nothing left by which a desk could tell them from the administrator who vouches for them.

**Fix.** None was built. If an invitation made a new person, the conversations would be stranded, and the same administrator could hand them to himself. If he could not, they would be lost. Closing both takes a second party, and in a sealed newsroom the safe is that.

**Test.** None.

**Cost.** None.
