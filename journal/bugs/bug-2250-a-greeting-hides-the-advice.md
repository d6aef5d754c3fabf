# 2250: a long greeting can hide the advice under it

**To see it,** give a newsroom a greeting of 25 words and three teams whose names take two lines. Begin a conversation in the program's page, at 390 by 720 with scripts off.
With a script, the advice fits until a *Send* is refused.

The greeting and the advice share a pane, which gets the height that the form leaves, and shows no sign that it scrolls. The mend of 2247 leaves it less.

**Mended.** The advice is in the form, above the box, and the pane has a shadow while it hides anything. `first.test.js` looks for the advice with no script, after a refusal, and in each language.
