# 3055: The editors' program stayed with a desk that had lost the archives

**Found by** the outside test of the newsroom's logic.

**Cause.** It left a desk only after a 503 or no answer, and such a desk answers.

**Fix.** It asks `/readyz` every few seconds, and moves only to a desk that is ready.

**Test.** `TestADeskThatIsNotReadyIsLeftOnlyForOneThatIs`.

**Cost.** One small request every 3 to 5 s, from a program that has several desks.
