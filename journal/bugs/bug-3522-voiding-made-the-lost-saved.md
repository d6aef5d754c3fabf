# 3522: After a voiding elsewhere, a phone called `saved` a message that it knew to be lost.

**Found by** the outside test of the faces of a source's program. Editors had deleted the conversation, and another was begun under the codename and then voided.

**Cause.** The fix of 3067 softened every lost entry, since a denial marks all absent and forgets which were so before.

**Fix.** A denial that says void keeps, in the head's `Unconfirmed`, the saved entries of which the device had no doubt. Only those are softened, for every face. No field is new.

**Test.** `TestAPhoneIsToldOfAVoidingAndWhatWasLostStaysMissing`.

**Cost.** A folder that an earlier release told of a voiding cannot know which were lost before. It says of all that the newsroom no longer has them under the codename, which is true of a void one. The other way round, doubt would read as saved.
