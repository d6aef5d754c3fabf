# 865: a live page let an editor back into a restricted conversation

**How it showed.** One editor had a restricted conversation's page open while a second took a third off it. The first ticked a fourth and pressed *Restrict*, and the third could read it again.
Likewise the page went on saying that it was assigned to nobody, and its *Assign* overwrote an assignment that it had never shown.

**Cause.** The page renewed each form's hidden version, and not the choices beside it. So old choices were sent with a new version.

**Fix.** The forms that assign, restrict and mark as spam are renewed as a whole. Once an editor has begun to choose, that form is not renewed at all,
so no tick is undone unseen, and the desk refuses it if anyone has filed since. The inbox's rows already worked so. No other form shows how things are filed.

**Test.** `TestALivePageNeverGivesOldChoicesANewVersion` checks the page. What the script does with it was tried in Chromium and Firefox:
the editor stays out, the page shows the new assignee, and a choice that was begun before the other's change gets 409.

**Cost.** An editor who has begun to choose is refused after any filing by another, even a label, as one without scripts always was. A page that is open across the upgrade keeps the old fault until it is loaded again.

**Found by** a tester of the clients, on the real programs.

**Attacked** in Chromium, on the real programs, before and after. Before, the removed editor could read again whether the tick came before the other's change or after it. Now that editor gets 404.
Also sound: going back, with and without a refusal; a tick while a renewal is on its way; notes, replies and a source's message meanwhile, which refuse nothing; a new editor; *Open to all*.
A tick that is made before the page's script has loaded is undone, in sight, when another editor files.

The fix as first written broke every conversation's page, which said "This page is not up to date" and kept its old spam button. One of the forms has a field named `id`, which hides the form's own from a script.
The script now reads the attribute. A scene in `lanternpost/browsertest/editors.test.js` failed without that, and tries the rest of the fix too.

**Attacked again** in Chromium, on the real programs, with both commits, and nothing was found. All the above held. So did a tick that is taken back, one made by the keyboard or while offline,
a reload, *Open to all* after a tick, and one form that has been begun while the other follows.
