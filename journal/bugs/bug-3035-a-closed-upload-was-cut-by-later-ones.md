# 3035: an upload was cut after its client had closed, because others began

**Found by** the outside test of the clients.

**How it showed.** A client wrote 16 MB through `wick-connect` and closed. Five more uploads began. After 335 s its kernel dropped the last 2.7 MB.

**The cause.** The stream held six times its new share, so nothing was read from its socket until it was within that. Linux gives up a closed socket whose window stays shut for some minutes.

**The fix.** A stream that is over its share takes one byte for every two that leave. That alone would not do for many uploads, or on constant pacing: a wide window opens again only after some 400 KB have been read. So clients' sockets get small segments, and a buffer that does not grow. The first try gave them the servers' 16 KiB. `TestWhatIsSaidBeforeAResetArrivesBeforeIt` then lost the end of 30,000 bytes, so it is 128 KiB.

**The test.** `TestAnUploadThatIsOverItsShareDoesNotStandStill`. `TestUploadsThatAreNotReadShareOneWindow` now writes half a share, since four bytes rightly pass.

**The cost.** Such a stream takes twice as long to come down to its share.
