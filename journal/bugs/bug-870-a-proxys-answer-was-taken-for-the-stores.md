# 870: a proxy's answer was taken for the store's

**How it showed.** After a restore, a proxy in front of the bucket answered a plain 404. The desk took its memos for absent, so a removed editor signed in, and a void codename got its history.

**Cause.** The bucket's client makes up `NoSuchKey` for any 404. It is as trusting of a 200: any page reads as an empty listing, as a part stored or deleted, or, having no checksum, as a damaged part.
A damaged memo counts as a choice that was made, so by reading, a maintenance page after a restore would have voided codenames that nobody had voided.

**Fix.** One transport under the client (`onlyTheStore`) fails any 404 or success that S3 would not give: a 404 must be S3's `Error`, a listing its own document, a write empty and with an ETag, a deletion a 204.
A part that fails its checksum is damaged only if the store's own listing has it at that size. Anything else means that the archive is down.
The note beside the spool that names the archive's cluster was likewise taken for absent on any error of reading; now only on "no such file".

**Not chosen.** To demand `x-amz-request-id`: not every store sends it.

**Tests.** `TestAProxysAnswerIsNotTakenForTheStores`, with six answers to each of the four operations, and `TestTheStoresOwnNoAndItsDamageAreBelieved`.

**Cost.** One listing for each reading of a damaged part.
