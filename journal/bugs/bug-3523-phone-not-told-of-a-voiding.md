# 3523: A phone was never told that its codename is void.

**Found by** the outside test of the faces of a source's program. It was told to check the words, and never of a restore either.

**Cause.** The words for a denial had stayed in package `source`, and the phone gave the bare error.

**Fix.** They are in `timeline`. The phone gives them as its reason, and in `Resume`'s error.

**Test.** `TestAPhoneIsToldOfAVoidingAndWhatWasLostStaysMissing`, `TestADenialNamesTheDayOfARestore`.

**Cost.** None.
