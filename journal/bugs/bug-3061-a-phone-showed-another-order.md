# 3061: A phone showed a reply under the wrong question.

**Found by** the outside test of the clients and connectors. A message that was written offline stayed above an exchange that another device had had first.

**Cause.** A message had only its position in the folder, and apps were told to sort by that.

**Fix.** A message has `Order`, and is told again when that changes.

**Test.** `TestAPhoneFollowsTheNewsroomsOrder`, `TestAllFacesTellTheSameStory`.

**Cost.** An app that still sorts by position shows the old order. A phone now reads the whole history at each change, as the terminal does.
