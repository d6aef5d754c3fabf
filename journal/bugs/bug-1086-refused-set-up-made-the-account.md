# Bug 1086: a set-up that is shown as refused has made the account

**Found by** the outside test of the editors' screens.

**How it showed.** In another account's folder, the form was refused and the invitation used up.

**The cause.** The program compared the account with its folder's only after the desk had made it.

**The fix.** A desk says which account an invitation would set up, and the program refuses before it shows the form.

**The test.** `TestASetUpThatIsRefusedMakesNoAccount`.

**The cost.** One more call. An earlier desk gives only the name, so there a removed account's name that is invited again is still refused late.
