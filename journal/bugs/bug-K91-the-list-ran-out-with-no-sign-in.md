# K91: the key list ran out unless its administrator was signed in

**Found by** reading the manual.

**How it showed.** A sign-in lasts 12 hours. A program that ran on without one renewed nothing, and after 30 days nobody could answer.

**Cause.** Publishing a list took a sign-in, though the enrolment key signs it.

**Fix.** `RenewList` takes from anyone a list that differs from the latest only by its end. A desk refuses it while a listed key has no account, so such a key still lasts 30 days at most. A list that the view has already costs the desk no write.

If that program is off for 30 days, the list still ends. That is meant: the end is all that bounds a desk which holds back a removal.

**Test.** `TestAListIsRenewedWithNoSignInUnlessAnAccountHasGone`.

**Cost.** One more call that needs no sign-in. A desk of an earlier release refuses it, and the list then waits for a sign-in, as before.

**What lost.** Opening `PublishList` to all: a stolen enrolment key would then need no account to add a reader. Signing renewals ahead: a desk could keep those, and so hold back a removal for longer.

**Then only inboxes warned,** which nobody may be looking at when that program is off. Now `/healthz` fails in the list's last seven days and after its end, and every reminder then says so.
Both go by the list that sources see, which is public, so a reminder still says nothing of any tip. `/readyz` stays, since editors must get in to renew it.
`TestHealthAndRemindersWarnBeforeTheKeyListEnds` shows it. A newsroom that has never had a list is not warned, and `wick cluster status` knows nothing of lists: `wick network expiries` does.
